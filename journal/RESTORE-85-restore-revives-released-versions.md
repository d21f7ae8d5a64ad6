# RESTORE-85: a restore under a new hold revived the versions of a released one

**Found by** the project's own records, and an independent tester reproduced it.

**Symptom.** After a hold, an overwrite, a backup, a release and a new hold, a restore brought back the released version, and `hold export` saved it.

**Cause.** An import stored every retained record of its source, and storage kept it if the user was held.

**Fix.** If the source is an earlier state of the partition's own log, the partition had each of those records, and deletes one only after a release. So the import skips them, and also the versions that were due. An independent tester found that the first version missed a restore point from before the first backup.

**Test.** `TestRestoreUnderANewHoldBringsBackNoVersionOfAReleasedOne`. The model test has the rule.

**Cost.** None.

**Still open.** A source from before a loss or a recovery still brings its retained records back under a new hold. The start of the current holds does not prove that an earlier one had ended, since holds can overlap, and a wrong guess would withhold versions from a legal hold.

**Expected failure.** `TestKnownIssueRestoreAfterALossRevivesAReleasedVersion` in test/simulation shows what remains.
