# Lifecycle rules and volumes in the merge of returned replicas

## A merged version expired by a rule that its replica had replaced

A client relaxed a rule after the backup and wrote an object. After the restore another setting changed, so the [merge](stamps.md) left the settings. It merged the object, and the first GET
[committed its expiry](committed-expiry.md) by the backup's rule. The partition covered that write, so neither an export nor a second merge had it. Release 0.5.0 trusted the stored time, and kept the object.
Reading showed a second way: configs and records were merged concurrently, so a version could arrive before its rules.

| Option | Outcome |
|---|---|
| Each setting as its own record, with its own stamp | Not built. It changes every write of a config, and rules that both sides have changed would still need one of the others. |
| Leave the bucket's objects while its settings are left | Rejected: one changed bucket tag would send all of a user's writes through an export. |
| The 7 days of a restore for every merged version | Rejected: a due object would stay although its rules are not in doubt. |
| Those 7 days only if the settings are left and their rule generations differ | Chosen. The generation is not encrypted. All configs are now merged before the first record. |

## Objects of one side escaped the rules of the other

An empty expiry means that the last pass found no rule for the version, and no pass visits what a merge adds. Release 0.5.0 had that fault too.

- A merged version gets a void hint instead of an empty one. That also covers a rule or default that is set during the merge. The sweep that follows each restore job stores its times.
- Merged settings with another generation get an unencrypted flag, which a gateway treats as an interrupted change of rules. Voiding the hints of all the user's records instead would not be atomic with the config.

## A merge ran before the controller had relearned a volume

`TestRecoveredWriteOfAnEarlierIncarnationHidesNoLaterOne` failed once on a busy machine with an unreadable object, and then in 1 of 48 runs, eight at a time on four cores.
The guesses were a payload that had moved during a scan, and a sweep of the new incarnation that had deleted the chunks. Logging the discarded errors showed a retired volume.

The controller retires a lost volume to which no partition refers, and a restored partition does not refer to what was written after its backup. A single returned disk brings the volume back after 4 s, but
its replica is listed and `status` is healthy before that. Nothing was lost, and a second merge would have succeeded.

The merge now repeats the read of a missing or unavailable chunk during its first 15 s. A wait in the controller could not tell a disk that has yet to report from one that will not.
The price is 15 s for each task that meets a chunk which is really lost.

## A lagging replica was merged before the one that had relaxed a rule

Two simulated cases lost an acknowledged object at the rule's midnight. In one, the lagging replica had the object and the backup had the rule. In the other, which the first fix would have missed, the
lagging replica had the rule, and the object was written after the restore.

| Option | Outcome |
|---|---|
| The 7 days only for a merged version that is already due | Rejected: a version that becomes due an hour after the merge is lost just the same, and only a gateway can evaluate a void hint. |
| The 7 days for each version that a single replica adds | Chosen. The newest of a majority has every committed change of the rules, so its versions get none. |
| Leave a single replica's settings if their rules differ | Rejected: when only one disk returns, they would all have to be set by hand. |
| Rewrite the hints of all the bucket's versions before its config | Rejected: not atomic with the config, and it misses later writes. |
| An unencrypted time in the config, before which nothing in the bucket expires | Chosen for rules that a single replica changes. Later changes of the settings keep it. |

The first scenario used a rule that was due at once, and failed with the fix too: the lagging replica had already committed the expiry. Both now cross a midnight between the loss and the merge.

## A majority returned before the disks of a later incarnation

A partition was lost and restored twice, and the second incarnation had relaxed a rule. The merge of a majority of the first then expired an object at once.
A majority now gets the 7 days of a single replica if another incarnation came between its own and the partition's.

| How the merge knows | Outcome |
|---|---|
| The difference of the incarnation orders | Impossible: they are log indexes, not consecutive. |
| The source of the restore | Rejected: both restores may have used one backup. |
| The difference of the replica generations | Rejected: a recovery of the key service skips generations too, so due objects would stay without any doubt about their rules. |
| The controller records the order that each incarnation replaces | Chosen. |

## The replica with the relaxed rule returned after the 7 days

| Option | Outcome |
|---|---|
| No expiry until `discard --missing` | Rejected: if the disk never returns, clients would read objects that are rightly due for as long as the operator waits. |
| The late replica's versions prevail over the expiries of older rules | Built first. It misses what that replica lacks: the writes since the restore, and the versions of an earlier incarnation. |
| Also retain what expires after a grace period, and merge it back | Chosen. Gateways' expiries already retained records with blobs after a loss. The leader leaves such versions to the gateways while replicas are missing. |

Rules count as newer if the partition does not cover their config and its own have a lower generation. If an object is left, the config stays uncovered, so that the next merge tries again.
The rules are encrypted, so stricter ones undo the expiries too, and then repeat them. The price is disk space until `discard --missing`, and a feed that reports such an expiry only once a request has seen it.

## A rebuilt controller

It had forgotten the replaced order, and took that for zero, so a majority's version expired at once. An unknown order now gives the 7 days.

## A write after a restore expired by the rule of the backup

A client relaxed a rule after the backup, the partition was lost, and a PUT after the restore got 404 at its first read. Only the restored versions had the 7 days.
A restore now sets the same time in the config as a merge does, if the config has a generation of rules. While replicas are missing, later expiries in that bucket are therefore retained for a merge too.
`TestWriteAfterARestoreOutlivesTheRuleOfTheBackup` failed before, and the model test has the rule.

The price is that a rule which a client sets after the restore also waits for the end of the 7 days. Ending them at the next change of the rules would let a client that rewrites the backup's rules with one more lose its objects.

## Evidence

Each of these cases has a test in test/simulation/merge_test.go or merge_late_test.go that failed before its fix. The busy test then passed 48 of 48 runs, which alone would prove little.

## Limits

- A majority gets the 7 days even if the later incarnation has been merged, or if a rebuilt controller only cannot exclude one.
- If a bucket's first rules were lost, the backup has no config or no generation to mark. Its new writes then expire by the cluster's default rules without the 7 days. The same holds for a restore below cluster version 5.
