# OBJECT-36: `migrate --sync --file` undid writes to a user whom 0.4.0 had migrated

- **Found by** an independent tester of clients. It is the remainder of OBJECT-9.
- **Cause:** such a bucket has the origin tag and no migration state, so a client's write recorded nothing, and a run with `--file` resumed the migration.
- **Fix:** from cluster version 4 on, a client's write to such a bucket ends its migration.
- **Test:** `TestWriteEndsAMigrationOfAnEarlierRelease` in test/migration.
- **Cost:** one more commit at the first write to each such user. During the upgrade each write to one reads the config.

The tester also ran the new command, without `--file`, against gateways of 0.4.0. It skipped the request that checks the cluster version, and those gateways accepted its writes. The command now refuses such a user itself (`TestResumedMigrationOfAnEarlierReleaseRecordsItsServer`).

A tester of the fix showed that PutBucketTagging removed the only sign of such a migration. That now starts the state `additive`, which the next write ends (`TestWriteEndsAMigrationOfAnEarlierRelease`). It also showed a cost: after the upgrade, a write by the command of 0.4.0 counts as the app's, and ends that user's migration. The changelog has the upgrade step.

Another tester found that 100 such refusals in a row stopped the run as if the cluster were down. They no longer count (`TestRefusedUsersDoNotStopARun` in internal/migration).

## What this fix left open
Writes from before cluster version 4 were still undone if the operator listed that user again. The command of 0.4.0 sends plain S3 requests, and a record does not name its writer, so its writes cannot be told from the app's. A deletion leaves nothing to compare. Refusing every such user would strand each migration that was under way.
[A later decision](permission-and-incarnations.md) refuses them, unless the run has `--assume-unused`.
