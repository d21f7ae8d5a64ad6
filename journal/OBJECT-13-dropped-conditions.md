# OBJECT-13: some conditions on writes were dropped

**Found by** an independent tester of S3 clients.

**Symptom.** PUT and DELETE with `If-Modified-Since` went ahead. A DeleteObjects entry with an empty `ETag` or `VersionId` deleted the current object.

**Cause.** The table of headers lacked the first, and the XML decoder made empty and absent elements equal.

**Fix.** Each conditional header names the operations that evaluate it, and every other write gets 501. That covers `If-Range`, `x-amz-if-match-initiated-time` and `x-amz-copy-source-if-*`, which were dropped too. An empty condition or an invalid date gets `InvalidArgument`, also on a copy.

**Test.** `testWriteDropsNoCondition` in test/gateway.

**Cost.** None.
