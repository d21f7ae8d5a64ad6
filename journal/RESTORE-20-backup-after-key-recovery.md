# RESTORE-20: a backup after `key-service recover` omitted photos, or failed at once

- **Found by** an independent tester of storage.
- **Cause:** the rebuilt controller records a volume that no disk has reported as lost, and the backup took its chunks for destroyed and called itself complete. A partition that no node had reported yet was a final error.
- **Fix:** for a backup, a volume without a known disk is unavailable, so the backup is partial and keeps the earlier copies. It waits for an unreported partition for the outage timeout.
- **Test:** `TestBackupWaitsUntilThePartitionIsPlaced` in internal/backup, and `TestBackupWithoutTheDisksOfAVolumeIsPartial` in test/backup.
- **Cost:** while objects refer to a volume without disks, each backup waits for the outage timeout and is partial, until `backup restore --lost-only` or `damage delete` resolves them.
