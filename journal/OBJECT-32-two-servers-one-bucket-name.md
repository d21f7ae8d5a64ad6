# OBJECT-32: `migrate` took two servers with one bucket name for one source

- **Found by** an independent tester of clients. After server A was migrated and deleted, `--sync` from server B emptied A's users, and exited with 0.
- **Cause:** the origin tag hashed only the bucket and the prefix, so that a source could be reached through several endpoints.
- **Fix:** the hash includes the endpoint's host and port, or the source's `server` parameter. S3 has no identity of a server that could replace it. A tag of 0.4.0 names no server. It permits no write until a run with `--file` resumes the user, and that run replaces it.
- **Tests:** `TestServersWithOneBucketNameAreDifferentSources` and `TestResumedMigrationOfAnEarlierReleaseRecordsItsServer` in test/migration.
- **Cost:** a run through another endpoint of the same server is refused until it passes `server`. Two servers at one address, one after the other, still count as one unless they are named.
