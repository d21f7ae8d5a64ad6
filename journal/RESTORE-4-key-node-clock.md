# RESTORE-4: one key node's clock dated all later backups

- **Found by** an independent tester of expiry. After the controller leader's clock was 20 days ahead for a second, scheduled backups stopped, recent ones were pruned, and restores omitted live objects.
- **Cause:** the schedule and job IDs used the leader's wall clock. IDs never decrease, and each consumer read an ID as a time.
- **Fix:** the schedule and commands use the cluster time. For clusters that already have an ID in the future, each job and manifest now also records its own time, which the schedule, the retention, compaction and restores use. A backup that is dated after the restore expires nothing.
- **Test:** `TestOneKeyNodeClockDatesNoBackup` in test/promises, and `TestScheduleContinuesAfterAnIDInTheFuture` in internal/backup.
- **Cost:** one more field in jobs and manifests from cluster version 4. A controller that has never learned the cluster time refuses jobs with 503.
