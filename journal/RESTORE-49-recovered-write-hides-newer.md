# RESTORE-49: a recovered older write hid a newer one

- **Found by** an independent tester of the operator's tools. A partition was restored twice, with a backup in between, and both lost incarnations had written one unversioned object. The earlier one's disks were recovered first. The later write was then counted as "changed later", and `recover` and `discard` exited with 0.
- **Cause:** the merge from another log than the partition's source commits as a client's change, which supersedes every returned copy. That is right only for the copies of earlier incarnations. It also hid a newer replica of the same incarnation, and let a later incarnation's unchanged first contents hide an earlier one's write.
- **Fix:** that commit also leaves a tombstone whose key names the incarnation and revision of the merged copy. Records with that tombstone's revision supersede only earlier incarnations, and only if a client had changed them. A later incarnation's write or deletion of an unversioned object replaces them. Any other difference is counted as left, also once a backup has carried the merge through another restore.
- **Tests:** `TestRecoveredWriteOfAnEarlierIncarnationHidesNoLaterOne` in test/backup, `TestMergedCopySupersedesOnlyEarlierIncarnations`, `TestMergedCopyInABackupSupersedesNoReturnedOne`.
- **Cost:** one tombstone for each object that is merged from another log, and one more local index read for each compared object that the partition has.
- **Open:** versioned objects are left, as in [RESTORE-47](RESTORE-47-recovered-version-deleted.md).

[Stamps](stamps.md) have since replaced this mechanism and its package tests.
