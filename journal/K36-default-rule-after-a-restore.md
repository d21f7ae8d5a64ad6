# K36: new writes expired by a default rule that a lost rule had replaced

**Found by** the project's own records.

**Symptom.** A bucket got its first lifecycle rule after the backup, and its partition was lost. A write after the restore expired at once by the cluster's default rule.

**Cause.** Only a restored config could carry the grace period of 7 days, and the backup had none of that bucket.

**First fix.** From cluster version 6 the controller records the end of the grace period with each re-created partition. Gateways apply no default rule to its users before then. Splits and recoveries keep that time.

**Test.** `TestWriteAfterARestoreOutlivesTheDefaultRuleThatItsLostRuleHadReplaced`. The model test has the rule.

**Cost.** Default rules expire nothing in those partitions for 7 days, also for new users.

## After the 7 days

The backup's rules then applied, and destroyed objects that the lost rules had kept. A bucket whose rule was replaced after the backup and one whose rule was not leave the same surviving state. So a fix must give up one of those, or store each change outside the partition before it is acknowledged.

**Fix.** After the commit of a bucket's rules, the gateway raises the user's watermark in the key service to their generation, and answers once the key archive has it. Before a restored or recovered partition serves a user, its leader compares the two. An older config gets `LostGeneration`, and a new generation that voids the stored hints. No rule applies to that bucket until a client sets its rules, or a merge brings the lost ones back. A user without a config gets one without ciphertext.

| Option | Outcome |
|---|---|
| The key service records the generation | Chosen. |
| It records the rules too | Not built. That would restore them, but a config has up to 1,000 rules, and a merge needs its stamps, which exist only in the partition. |
| It records the generation before the commit | A refused or failed request would make each later restore suspend valid rules. |
| Gateways compare at each key lookup | Cached keys outlive the loss, and storage expires by stored hints without a gateway. |
| A restored rule expires nothing until it is set again | Tried, with a grace period of 100 years. Unchanged rules stop too, and it does not help a bucket whose first rules were lost. |
| The controller records each relaxed rule | Its table must be bounded, and it is lost with the key nodes. |
| A change is acknowledged only once a restore point has it | An older backup would still apply the old rule. |

**Test.** `TestReplacedRuleOfABackupExpiresNothing`, `TestReplacedRuleOfASurvivingReplicaExpiresNothing` and `TestMergeEndsTheSuspensionOfLostRules`. The model test has the rule. The tests of the grace period and of undone expiries now lose a change that the key service has no record of, with their assertions unchanged.
An independent tester of restores found that no simulation then merged a lagging replica under a watermark. The two tests of `checkMergeOfALaggingReplica` now lose both kinds of change, and `TestWriteAfterARestoreOutlivesTheRuleOfALaggingReplica` fails if the merge suspends nothing.

**Cost.** A change of a bucket's rules needs a key majority and the key archive, and waits for both. The key database has a record of about 26 bytes for each user who has changed rules, which an erasure leaves. A lost rule that was stricter than the backup's suspends expiry too. There is a new key command, storage command and part of a config, all at cluster version 6.

**Limits.** A change from before cluster version 6 has only the 7 days. A lost removal of a tag, rename out of the trash or change of versioning is a lost write like any other. No command lists the suspended buckets.
