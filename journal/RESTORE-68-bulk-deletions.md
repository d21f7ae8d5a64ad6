# RESTORE-68: restore points stopped for 10 minutes after bulk deletions or a failed backup

**Found by** an independent tester of limits, and an independent tester of restores.

**Symptom.** After the second of two deletions of 190,000 keys, or after a restore that followed a failed backup, a partition had no restore point for 10 minutes.

**Cause.** A chain behind the tombstone horizon or of an earlier lineage needed a backup of the whole cluster, and the schedule took a second need for a failed attempt. A rollup behind the horizon failed for good.

**Fix.** The partition's leader writes a rebase in all three cases (see [the new mechanism](restore-point-completeness.md)). Below cluster version 6, a restore ends the delay after a failed backup.

**Test.** `TestRestorePointHasEveryWriteThatItsCompletenessClaims` and `TestBaseOfRestorePointsFollowsARestoreAtOnceAfterAFailedBackup`.

**Cost.** The partition still purges tombstones that no delta has, so its recovery point waits for one copy of its records.
