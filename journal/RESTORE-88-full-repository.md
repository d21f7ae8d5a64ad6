# RESTORE-88: a repository that restore points had filled could not be pruned

**Found by** an independent tester of capacity.

**Symptom.** Overwritten photos filled the repository between two backups: 350 MiB for 38 MiB of live data. `backup prune --keep-last 1` freed nothing, and no backup could be written.

**Cause.** A chain keeps the blobs of replaced records, because a later delta may name them again. Only a rollup or a backup ends that, and both need space.

**Fix.** If the repository is full and `--keep-last` expires no backup, the prune writes the newest restore point again with closed chains. It deletes the others, and each blob of a round that neither this one nor a backup needs. No round runs meanwhile, and each partition then gets a rebase. Deleting all restore points would have been simpler, but they may be the only copy of a lost partition.

The first version trusted the error of the last backup. An independent tester of the fix showed that it then deleted an undo point in a repository that had been grown since. The prune now also requires that a probe of 24 MiB is refused, and the prompt names the restore points.

**Test.** `TestTrimDeletesOnlyTheBlobsOfReplacedRecords` and `TestRepositoryIsFullOnlyWhileItRefusesWrites`.

**Cost.** Such a prune ends the 72 hours of restore points. It needs cluster version 6 and room for one manifest, which a directory has in its reserve, but a bucket at its quota may not.
