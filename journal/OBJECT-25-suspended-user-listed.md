# OBJECT-25: a suspended user reappeared as the erasure started

**Found by** an independent tester who checked recorded histories.

**Symptom.** For a moment ListBuckets had the user, and CreateBucket got 200.

**Cause.** Both ask the key service twice. If the erasure started in between, the user existed in the first answer, and was neither suspended nor closed in the second.

**Fix.** `findRestrictions` also reports a started erasure.

**Test.** `testSuspendedUserIsNeverCreated` in test/gateway.

**Cost.** None.
