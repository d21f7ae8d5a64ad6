# RESTORE-32: one unreadable file stopped every backup, or kept a restore from ending

- **Found by** an independent tester of repositories. After a bit flip, MinIO answers each read of that file with 503 `SlowDownRead`. For a manifest's second copy, `backup list` failed and `backup create` hung. For a photo, the restore did not end.
- **Cause:** only a missing file or a wrong checksum counted as damage. Storage that has its own checksums reports an error instead.
- **Fix:** a backup file is damaged once its reads have failed for 20 s while the cluster's marker file answered. `SlowDown`, 429 and stalls never count, because S3 throttles by prefix.
  In a directory, the same applies to `EIO` and checksum errors. The second copy of a manifest or index is read after 2 s, and a listing needs only one.
- **Tests:** `TestOnlyAFileThatFailsAloneIsDamaged`, `TestFileInADirectoryIsDamagedAfterRepeatedMediumErrors`, `TestSecondCopyIsReadWhileTheFirstDoesNotAnswer`.
- **Cost:** a job waits 20 s for each read of such a file. A longer outage of only some files looks like damage, so a restore then exits with 1 and must be completed with `--range`.
- **Regression,** found by an independent tester of backups: a prune deleted the only complete backup while its manifests got 503, because an unreadable backup did not count as complete.
  One that is newer than every readable complete backup now stops the prune. Test: `TestPruneKeepsAnUnreadableBackupThatMayBeTheLastCompleteOne`.
