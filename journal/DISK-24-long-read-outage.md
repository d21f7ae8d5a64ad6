# DISK-24: compaction dropped values after an hour of read errors

- **Found by** reading the code; reproduced in the engine's test, not on real processes.
- **Symptom:** a file that failed two reads an hour apart was deleted with its live values. An outage behind all replicas would have lost intact data.
- **Cause:** `isLoss` took the second I/O error as proof of a loss.
- **Fix:** an I/O error never drops a value. Compaction asks for a scrub and tries again each hour; the file is freed once repair has replaced its values.
- **Test:** `TestCompactionFreesAnUnreadableFileOnlyAfterItsValuesWereReplaced` in internal/storage/engine. Its predecessor required the drop.
- **Cost:** a file keeps its space while one of its values is unreadable on every replica.
- **Left alone:** a blob replica gives up a sector after an hour only if the disk passed its probes throughout, which an outage of the device prevents.
