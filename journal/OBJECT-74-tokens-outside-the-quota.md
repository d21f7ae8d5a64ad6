# OBJECT-74 and OBJECT-81: batch tokens stored data outside the quota, and a batch that only read ignored its token

- **Found by** independent testers of the features and of the recorded leads. 25 batches stored 98 MiB under a quota of 100,000 bytes. A reading batch got 200 with another request's token.
- **Cause:** a token's record had no size, whatever its response held. A batch without a write cleared its token.
- **Fix:** what the gets of a batch with a token return beyond 16 KiB counts like a part, for the token's 24 hours. A reading batch looks its token up, and stores it if the credentials may write its first key. Read-only credentials store nothing, so their repetition reads again.
- **Faults of the first fix,** found by an independent tester of it: stored headers that the response lacks made the token look like a record without its blobs; the token of a read ended a migration; and the quota refused reads and deletions. The charge is now at most the response, a token alone is no client write, and at the quota such a batch stores no token or no bodies. `TestTokenOfGetsWithLongHeadersIsNotDamaged` and `TestRefusedWriteEndsAMigrationAtEveryGateway` cover the first two.
- **Test:** `TestBatchThatOnlyReadsHonorsItsTokenWithinTheQuota` in test/simulation, and the testers' scripts.
- **Cost:** a reading batch with a token makes a commit. A user at the quota cannot combine a write with large gets under a token.
