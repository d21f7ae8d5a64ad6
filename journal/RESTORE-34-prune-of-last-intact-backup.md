# RESTORE-34: a prune deleted the last intact backup

**Found by** an independent tester of the repository. The newer of two backups had lost its files under `records/`, and `backup prune --keep-last 1` deleted the older one and exited with 0.

**Cause.** The prune deleted the expired manifests before it read the kept indexes, and knew only the damage that earlier jobs had found.

**Fix.** It first checks the files of the newest complete backup that it keeps, and if that lacks any, those of the oldest. If both do, it deletes nothing, exits with 1 and queues
the damage for repair. A prune by age continues if the newest expired backup lacks files too, so that shared damage cannot keep a repository full.

**Test.** `TestPruneKeepsTheLastIntactBackup`.

**Cost.** A prune that deletes a backup lists the repository once more, and reads a kept backup of format 1 whole.

**Rejected.** Comparing every file with its digest: each prune would read all photos. The check reads indexes and catalogs and compares sizes, so only `backup verify` finds a flipped bit in another file.
