# DISK-25: a blob replica loaded what a failed sync had left in the page cache

- **Found by** an independent tester of blob storage, by reading; not reproduced on real processes.
- **Symptom:** after a failed buffered sync, Linux marks the pages clean. A restarted node would list chunks and deletions that its disk lacks.
- **Cause:** the load synced the files, which then succeeds, and read them through the cache.
- **Fix:** it drops their cached pages first, as the log's replay does.
- **Test:** `TestLoadReadsTheDiskInsteadOfThePageCache` in internal/storage/blob.
- **Cost:** a restart reads the unindexed end of each volume from the disk.
