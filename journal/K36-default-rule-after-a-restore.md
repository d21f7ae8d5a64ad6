# K36: new writes expired by a default rule that a lost rule had replaced

**Found by** the project's own records.

**Symptom.** A bucket got its first lifecycle rule after the backup, and its partition was lost. A write after the restore expired at once by the cluster's default rule.

**Cause.** Only a restored config could carry the grace period of 7 days, and the backup had none of that bucket.

**Fix.** From cluster version 6 the controller records the end of the grace period with each re-created partition. Gateways apply no default rule to its users before then. Splits and recoveries keep that time.

**Test.** `TestWriteAfterARestoreOutlivesTheDefaultRuleThatItsLostRuleHadReplaced`. The model test has the rule.

**Cost.** Default rules expire nothing in those partitions for 7 days, also for new users.

**Still open.** After the 7 days the backup's rules apply, unless someone sets the lost ones again. The cluster cannot know that a rule was changed in a lost partition. Ending the period only at `discard --missing` would not help: if the disks are gone for good, the operator runs that at once, and until then [a returning replica undoes the expiries](merged-expiry.md). With the continuous backup, only the rule changes of the last minute are at stake. A recovery of the key service forgets the time, so later writes then get no grace period.

**Expected failure.** `TestKnownIssueReplacedRuleOfABackupExpiresANewObject` in test/simulation shows what remains.
