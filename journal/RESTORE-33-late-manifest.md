# RESTORE-33: a deposed leader's late manifest could name pruned files

- **Found by** a tester's reading of the code. It was reproduced in a unit test, not with processes.
- **Cause:** a new controller leader repeated the work since the last checkpoint, and so wrote other index files. If the old leader's manifest arrived afterwards, it replaced the new one and named files that a prune may delete.
- **Fix:** the leader writes a checkpoint before the manifest, so both name the same files for every range that it has copied. Conditional writes were rejected, because not every S3 server has them.
- **Test:** `TestLateManifestOfADeposedLeaderNamesTheSameFiles`.
- **Cost:** one more write for each backup. A late partial manifest can still replace a complete one, and the backup is then listed as partial.

**Expected failure.** `TestKnownIssueLatePartialManifestReplacesACompleteOne` in internal/backup shows what remains.
