# RESTORE-48: a late returned replica undid a deletion that `recover` had seen

- **Found by** an independent tester of the operator's tools. An object was created and deleted after the backup, and one replica missed the deletion. It returned after the other two had been recovered and discarded. `recover` brought the object back and exited with 0.
- **Cause:** the returned tombstone of a record that the partition lacks is no difference, so nothing stored it. The same held for a version that was deleted by its ID, and for an upload.
- **Fix:** `recordDeletions` stores such tombstones as recovered ones, in an internal commit. A replica with an older copy is then counted as left, with exit code 1, as it already was beside a recovered write. A newer replica of the same log still replaces them. A tombstone from another log than the partition's source is ordered with no returned copy.
  The comparison of `discard` stores them too, because it succeeds without a `recover` if nothing else differs.
- **Tests:** `TestLateReturnedReplicaUndoesNoDeletionOfADiscardedOne` in test/backup, `TestReturnedTombstoneReplacesOnlyAnOlderOne`.
- **Cost:** one commit for each object with such a tombstone. The tombstones count among the 65,536 changes that a backup lists.
- **Remainder:** a tombstone that the replica had purged could not be stored, since nothing names its key. The partition now adds the replica's [coverage](stamps.md) to its own, and the late replica changes nothing and exits with 0.
  The script with 102,000 deletions passes. `TestLateReturnedReplicaUndoesNoDeletionWithoutATombstone` loses the tombstone through a second restore instead.
- **Rejected:** storing the tombstones as a client's deletions. That of a lagging replica would then hide the object that a newer replica has written again.
