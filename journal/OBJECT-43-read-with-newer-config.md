# OBJECT-43: a GET returned an object that a new bucket rule had expired

- **Found by** an independent tester of request histories. The gateway paused inside a GET until another had finished applying the rule.
- **Cause:** the record was read before its time was stored, and the config afterwards. That config said that every record had its times, so the rule was not evaluated.
- **Fix:** in a bucket that has or had rules, the read of a record and the first page of a listing are repeated if the config is newer than the read.
- **Test:** `TestReadIsRepeatedIfTheRulesAreNewerThanItsRecords`, and the tester's script.
- **Cost:** one more read, only if such a bucket's config changes during the request.

A tester of the fix made reads time out with 14 changes of the bucket's tags a second. A repeated read now stands if the rules, and whether they are being applied, did not change during it.
