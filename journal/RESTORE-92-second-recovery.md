# RESTORE-92: a second `partition recover` stopped the restore points for 10 minutes

**Found by** an independent tester of the operator's tools.

**Symptom.** After a recovery within 10 minutes of an automatic backup, a write of 75 s ago was lost with the storage nodes.

**Cause.** The new lineage needed a backup, and the schedule took that need for a failed attempt.

**Fix.** The rebase of [RESTORE-68](RESTORE-68-bulk-deletions.md) needs no backup. The script passed without a further change.

**Test.** `TestRestorePointHasEveryWriteThatItsCompletenessClaims` changes the lineage.

**Cost.** None. The delay remains below cluster version 6.
