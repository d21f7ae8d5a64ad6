# OBJECT-65: a lifecycle filter without a value expired every object

- **Found by** an independent review of request parsing. A default rule with `"Filter": {"Tag": null}` expired the objects of all users, and `<And/>` those of a bucket.
- **Cause:** both decoders give a zero value for a null, empty, repeated or misplaced element, and a zero predicate selects everything. A second decoding caught some repeated elements of lifecycle rules only.
- **Fix:** `s3xml.Decode` checks each token against the request's type, for every XML request. It refuses a repeated single element, text in place of elements, an element within text, an empty number, `xsi:nil` and a second root.
  That also covers `<Filter>trash/</Filter>`, a repeated size or period, and a repeated `Key`, `VersionId` or `ETag` in DeleteObjects. An `And` without a predicate, an empty `Tags` and an unknown element in a `TagSet` are refused too. New defaults pass `strictjson`. Stored defaults are still read as before, because a gateway must not drop the rules of an earlier release.
- **Test:** `TestXMLThatWouldLoseAValueIsRefused` and `TestDefaultRuleWithoutAPredicateIsRefusedUnlessItIsStored` in internal/gateway/s3api, and the script in all modes.
- **Cost:** none measured. A document is still read once.
