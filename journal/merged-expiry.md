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

## Evidence

Each of the three tests in test/simulation/merge_test.go failed before its fix. The busy test then passed 48 of 48 runs, which alone would prove little.

## Limits

- A lagging replica may lack the change that relaxed a rule. If it is merged before the newer one returns, its versions expire by the rule that it had. The manual says to merge after the last disk.
- Between the restore and the merge, new writes expire by the backup's rules, which clients can read and change.
