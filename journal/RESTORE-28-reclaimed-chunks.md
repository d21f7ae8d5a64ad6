# RESTORE-28: listing held versions or damage freed chunks that a missing replica needed

**Found by** a tester of recovery, from reading the code.

**Cause.** Both listings make the gateway delete the user's expired records, which bypassed the guard of [RESTORE-10](RESTORE-10-survivor-aborts-upload.md).

**Fix.** While the partition has missing or returned replicas, the gateway deletes them only for a held user, whose hold keeps the chunks. `damage list` omits them all the same.
DeleteBucket still deletes them, since the client gives up the whole bucket.

**Test.** `TestListingOfHeldVersionsSparesTheChunksOfMissingReplicas`.

**Cost.** One more call to the key service for each such listing.

**Failed attempts.** Two versions of the test expected `returned recover` to miss the chunks, and passed without the fix. The test now observes the deletion of the record; a lost chunk was not shown.
