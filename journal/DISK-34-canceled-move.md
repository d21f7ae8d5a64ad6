# DISK-34: a canceled move of chunk files postponed its blob by a minute

- **Found by** a developer who read the code after a timeout of `TestMigrationSurvivesPowerLossesWithoutLeakingChunks`. Whether it caused that timeout is unknown. 0.4.0 has the same code.
- **Cause:** the failure of one move cancels the others of its round. One that still waited for the I/O scheduler reported its blob as unreadable, and the blob was skipped for a minute.
- **Fix:** a canceled move returns the context's error, so the next round repeats it.
- **Test:** `TestCanceledMoveDoesNotPostponeItsBlob` in internal/storage/partition.
- **Cost:** none.
