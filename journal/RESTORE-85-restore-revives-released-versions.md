# RESTORE-85: a restore under a new hold revived the versions of a released one

**Found by** the project's own records, and an independent tester reproduced it.

**Symptom.** After a hold, an overwrite, a backup, a release and a new hold, a restore brought back the released version, and `hold export` saved it.

**Cause.** An import stored every retained record of its source, and storage kept it if the user was held.

**First fix.** If the source is an earlier state of the partition's own log, the partition had each of those records, and deletes one only after a release. So the import skips them, and also the versions that were due. An independent tester found that the first version missed a restore point from before the first backup.

After a loss, the same holds if the partition's [coverage](stamps.md) includes the source's, as for a backup from before the one that has filled it. That needs no clock. It is not used after a recovery of the key service, which may have lost a hold whose versions the operator then restores.

**Test.** `TestRestoreUnderANewHoldBringsBackNoVersionOfAReleasedOne`, `TestRestoreAfterALossAddsOnlyTheHeldVersionsThatThePartitionNeverHad`. The model test has the rule.

**Cost.** None.

## After a loss

A source with writes that the partition lacks still brought its retained records back, as did one from before a recovery of the key service. Only the key service knew of the release, and it kept only its time.

**Fix.** When a partition has confirmed a release, the key service stores that partition's log position in the user's [watermark](K36-default-rule-after-a-restore.md), unless a new hold has come first. A fill, a restore or a merge skips the retained records of a copy from that position or an earlier one. Backups already record the position of each copy.

| Option | Outcome |
|---|---|
| The partition's position of the release | Chosen. It is exact for each user, needs no clock, and leaves the backup format alone. |
| The key service's position at the backup's end, in its manifest | It misses a release during the backup, which can take days, and every existing backup. |
| The time of the release | A wrong clock could withhold versions from a legal hold. |

**Test.** `TestRestoreOfALostPartitionRevivesNoReleasedVersion`. The model test now requires the versions of the current hold, and refuses those of a released one.

**Cost.** The confirmation of a release is longer, at cluster version 6. Each task of a restore or merge after a loss lists the watermarks of its range.

**Limits.** Each errs toward keeping versions. A release from before cluster version 6 has no position, nor has one that a new hold overtook before the partition had it, nor has a copy from 0.4.0. A version that was due but not yet freed returns if its copy is from a restore point or an unchanged index, because it may have become due under the new hold. `partition recover` keeps the retained records of a survivor that missed the release.
