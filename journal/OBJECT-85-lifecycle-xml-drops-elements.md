# OBJECT-85: lifecycle XML dropped nested, repeated and unknown elements

- **Found by** an independent tester of clients. `<Prefix><Value>trash/</Value></Prefix>` selected every object, and of a repeated size or date the last won.
- **Cause:** that of OBJECT-65. An unknown element at the top level or in a `Tag` was ignored too.
- **Fix:** the strict decoder of OBJECT-65 refuses the first two. The unknown elements get 501, as they do elsewhere in a rule.
- **Test:** `TestXMLThatWouldLoseAValueIsRefused` in internal/gateway/s3api, and the tester's script.
- **Cost:** none.
