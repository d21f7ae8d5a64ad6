# RESTORE-72: a copy of the repository that was mounted for a while left unrestorable restore points and backups

**Found by** an independent tester of restores.

**Symptom.** After the original had returned, restore points needed bundles that only the copy had, and a backup without files was listed as complete.

**Cause.** Nodes wrote to the copy, while the manifest waited for the key archive and then went to the original.

**Fix.** Each task reads back its first file after its last. After the wait for the key archive, the controller reads back every new bundle or index. If one is missing, the archiver returns to the last restore point, and a backup fails. A node checks the blob files of an earlier request before a delta names them.

**Test.** `TestRecoveryPointHoldsAfterACopyOfTheRepositoryWasMounted`, `TestBackupThatBeganOnACopyOfTheRepositoryIsIntactOrFails` and `TestBlobsOfADiscardedRoundAreCheckedBeforeTheirReuse`.

**Cost.** One more read for each task, bundle and index. A copy that is mounted and unmounted within one task is found only by the background check or a verification.
