# RESTORE-46: `restore --all` undid the requests of its first seconds

- **Found by** an independent tester of the operator's tools. Writes that began after `status` listed the job were reverted by `--overwrite`, for about 1 s, or 4 s beside a lost partition.
- **Cause:** the fix of [RESTORE-27](RESTORE-27-late-start.md) first asked which partitions were lost, which waits for new heartbeats, and only then stored the start indexes.
- **Fix:** the job first stores the start index of each partition that answers at once. It asks about the lost ones only if some did not.
- **Test:** `TestRestoreSavesItsStartBeforeItReadsTheBackup` in internal/backup, and the tester's script with and without a lost partition.
- **Cost:** four failed attempts for each lost partition, and at most 10 s in all, before the restore goes on.
- **Remainder:** writes of the first 0.1 s were still reverted, until [RESTORE-59](RESTORE-59-start-precedes-the-job.md).
