# RESTORE-85: a restore under a new hold revived the versions of a released one

**Found by** the project's own records, and an independent tester reproduced it.

**Symptom.** After a hold, an overwrite, a backup, a release and a new hold, a restore brought back the released version, and `hold export` saved it.

**Cause.** An import stored every retained record of its source, and storage kept it if the user was held.

**Fix.** If the source is an earlier state of the partition's own log, the partition had each of those records, and deletes one only after a release. So the import skips them, and also the versions that were due. An independent tester found that the first version missed a restore point from before the first backup.

After a loss, the same holds if the partition's [coverage](stamps.md) includes the source's, as for a backup from before the one that has filled it. That needs no clock. It is not used after a recovery of the key service, which may have lost a hold whose versions the operator then restores.

**Test.** `TestRestoreUnderANewHoldBringsBackNoVersionOfAReleasedOne`, `TestRestoreAfterALossAddsOnlyTheHeldVersionsThatThePartitionNeverHad`. The model test has the rule.

**Cost.** None.

**Still open.** Under a new hold, a source that has writes which the partition lacks still brings its retained records back, as in the restore of a lost partition itself. So does a source from before a recovery of the key service. Only the key service knows of the release, and it keeps only its time. Comparing that with the backup's time would let a wrong clock withhold versions from a legal hold, which is worse than keeping too many. A fix needs the log position of each user's last release in the key service's format, and that of the backup's end in its manifest. It was not built.

**Expected failure.** `TestKnownIssueRestoreOfALostPartitionRevivesAReleasedVersion` in test/simulation shows what remains.
