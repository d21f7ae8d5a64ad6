# RESTORE-33: a deposed leader's late manifest could name pruned files

- **Found by** a tester's reading of the code. It was reproduced in a unit test, not with processes.
- **Cause:** a new controller leader repeated the work since the last checkpoint, and so wrote other index files. If the old leader's manifest arrived afterwards, it replaced the new one and named files that a prune may delete.
- **Fix:** the leader writes a checkpoint before the manifest, so both name the same files for every range that it has copied. Conditional writes were rejected, because not every S3 server has them.
- **A partial manifest** of the old leader could still replace the complete one of the next, which had found the partition again. From cluster version 6 the leader first writes all its entries to the checkpoint, and commits that the backup is partial. A deposed leader cannot commit that, and the next leader then copies nothing more. Another file name for partial manifests would have changed every reader, and the prune.
- **Wrong guess:** the flag alone gave two different manifests, because the index of a range without a copy has a random name.
- **Tests:** `TestLateManifestOfADeposedLeaderNamesTheSameFiles`, `TestLatePartialManifestOfADeposedLeaderChangesNoBackup`.
- **Cost:** one more write for each backup, and a log entry for a partial one. After a failover at that moment the backup stays partial, even if the partition has returned.
