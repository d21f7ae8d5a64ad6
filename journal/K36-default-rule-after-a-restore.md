# K36: new writes expired by a default rule that a lost rule had replaced

**Found by** the project's own records.

**Symptom.** A bucket got its first lifecycle rule after the backup, and its partition was lost. A write after the restore expired at once by the cluster's default rule.

**Cause.** Only a restored config could carry the grace period of 7 days, and the backup had none of that bucket.

**Fix.** From cluster version 6 the controller records the end of the grace period with each re-created partition. Gateways apply no default rule to its users before then. Splits and recoveries keep that time.

**Test.** `TestWriteAfterARestoreOutlivesTheDefaultRuleThatItsLostRuleHadReplaced`. The model test has the rule.

**Cost.** Default rules expire nothing in those partitions for 7 days, also for new users.

**Still open.** After the 7 days the backup's rules apply, unless someone sets the lost ones again. The cluster cannot know that a rule was changed in a lost partition. Ending the period only at `discard --missing` would not help: if the disks are gone for good, the operator runs that at once, and until then [a returning replica undoes the expiries](merged-expiry.md). With the continuous backup, only the rule changes of the last minute are at stake. A recovery of the key service forgets the time, so later writes then get no grace period.

**Further options.** A bucket whose rule was replaced after the backup and one whose rule was not leave the same surviving state. The first must keep its objects, and the second must expire them. So a fix must either give up one of those, or store each change outside the partition before it is acknowledged.

| Option | Outcome |
|---|---|
| A restored rule expires nothing until it is set again | Tried, by extending a restored config's grace period to 100 years. The case below then passes. But rules that nobody has changed stop too, so no restored trash folder is emptied, and `TestVersionOfAMajorityGetsAGracePeriodFromARebuiltController` fails. It does not help a bucket whose first rules were lost. |
| The controller records each relaxed rule, and gateways suspend an older one after a loss | Not built. Its table must be bounded, and it is lost with the key nodes, which is the disaster that most often needs a restore. |
| The key service records it with the user | Not built, and the only complete one. It changes the key database's format, and a change of rules would then need a key majority and the key archive, which no request of a cached user does. |
| A relaxed rule is acknowledged only once a restore point has it | Not built. The request would wait for a round, or start one for the whole cluster, and fail with the repository. |

A lost removal of a tag, or a lost rename out of the trash, has the same effect, and none of these covers those.

**Expected failure.** `TestKnownIssueReplacedRuleOfABackupExpiresANewObject` in test/simulation shows what remains.
