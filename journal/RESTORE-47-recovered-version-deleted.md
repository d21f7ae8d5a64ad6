# RESTORE-47: a second `returned recover` deleted a version that the first had brought back

- **Found by** an independent tester of the operator's tools. A partition was restored twice, and both lost incarnations had written a version of one object. The earlier one's disks were recovered and discarded first. Recovering the later one's exited with 0, and the first version got 404.
- **Cause:** recovered records do not count as changes, and `compareLaterIncarnation` assumed that the partition had only its first contents. So the returned versions replaced all others.
- **Fix:** a later incarnation replaces a recovered copy only if its own backup included that change, or if both copies have only the null version and its client wrote or deleted that. Any other object is counted as left, with exit code 1.
- **Test:** `TestLaterIncarnationUndoesNoRecoveredChange`.
- **Cost:** more objects are left, only after two replacements of a partition.
- **Remainder:** the later incarnation's versions stayed in its returned replica, until [stamps](stamps.md) replaced this fix. `TestRecoveredWriteOfAnEarlierIncarnationHidesNoLaterOne` has a versioned object too, and the tester's script passes.
- **Rejected:** counting recovered records as changes. `mergeVersions` takes the partition's side for the later one, which here is the earlier, so it would choose the wrong null version and tags.
