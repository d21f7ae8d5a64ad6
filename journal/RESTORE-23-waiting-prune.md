# RESTORE-23: a prune that waited for a verification blocked a restore

- **Found by** a review of the journal, and shown by an independent tester of storage.
- **Cause:** a job waits for every earlier job that conflicts with it, and a prune conflicts with all, also while it only waits.
- **Fix:** the leader cancels a waiting prune that keeps a backup or a restore from running, with the existing cancellation. Letting the restore overtake would have changed which jobs the replicated queue counts as started. That alone did not pass the case: the restore then queued behind the verification at the rate limit. The restore of one user now reads with priority.
- **Test:** `TestOnlyAWaitingPruneBeforeABackupOrRestoreIsBlocking` in internal/backup.
- **Cost:** such a `backup prune` exits with 1, and must be repeated.
