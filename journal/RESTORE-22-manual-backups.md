# RESTORE-22: frequent manual backups turned pruning off

- **Found by** an independent tester of expiry. With `backup create` every 55 minutes, no prune ran in 7 intervals.
- **Cause:** a manual backup postponed the scheduled one, and only a scheduled one is followed by a prune and a verification.
- **Fix:** only scheduled backups count for the interval and for the delay between attempts.
- **Test:** `TestManualBackupsDoNotPostponeTheSchedule` in internal/backup.
- **Cost:** one more incremental backup in an interval that already has a manual one.
