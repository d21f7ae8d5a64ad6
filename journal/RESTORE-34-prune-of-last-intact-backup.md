# RESTORE-34: a prune deleted the last intact backup

**Found by** an independent tester of the repository. The newer of two backups had lost its files under `records/`, and `backup prune --keep-last 1` deleted the older one and exited with 0.

**Cause.** The prune deleted the expired manifests before it read the kept indexes, and knew only the damage that earlier jobs had found.

**Fix.** It first checks the files of the oldest complete backup that it keeps, and if any is damaged, those of the newest. If both are damaged, it deletes nothing, exits with 1 and queues
the damage for repair. A prune by age continues if the newest expired backup lacks files too, so that shared damage cannot keep a repository full.

A first version compared only sizes, and missed a flipped bit. The check now also compares each file that is newer than the oldest expired backup with its digest. The expired backups share
the older files, so keeping them would not help. A storage node of release 0.4.0 still compares only sizes.

**Test.** `TestPruneKeepsTheLastIntactBackup`.

**Cost.** A prune that deletes a backup lists the repository once more, and reads those newer files: one backup's new files for a daily prune. It reads a kept backup of format 1 whole.

**Rejected.** Comparing every file with its digest: each prune would read all photos.

**Missed at first,** and found by an independent tester of backups:

- A prune by age still deleted it. Workers cached a result by job and range, so the check of the expired backup got the result of the kept one. The key now includes the backup
  (not on a storage node that still runs 0.4.0), and the expired backup must lack the same files. Tests: `TestPruneByAgeKeepsABackupThatLacksOtherFiles`, `TestPruneByAgeContinuesAfterSharedDamage`.
- `--keep-last` deleted the only backup that could fill a kept one's lost spans. It is now refused, by comparing the counts of damaged objects. A prune by age continues, or one lost
  object would suspend the retention for all users. Test: `TestKeepLastKeepsTheOnlyCopyOfLostObjects`.
