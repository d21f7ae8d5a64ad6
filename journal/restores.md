# Restoring lost partitions

## Problem

In release 0.3.0 only the controller knew that a re-created partition was half filled. Three process tests fail on that release:

- After `key-service recover` during a restore, a missing object answered 404.
- After the wrong backup, a cancellation and the right backup, objects kept the wrong contents.
- After a restore and `key-service recover`, a running gateway answered 503, because the rebuilt controller reported the original incarnation again.

Nobody was served before the end, and only the leaders of partitions read the repository.

## Options

| Question | Options | Choice |
|---|---|---|
| Who records the restore? | The key archive; or the partition | The partition, from the state with which it is created. A first command would leave a window. The controller's copy follows the leader's reports. |
| How are incarnations ordered? | A counter; or the key service's incarnation and the controller's log index | The latter, which needs nothing that a recovery loses. The random incarnations of 0.3.0 are odd, so the new ones are even. |
| What stops a late import from undoing a served user's deletion? | Leases; or apply | Apply. Each import commit has a condition that its user is still awaited from that backup. |
| When does a partition finish? | When its users are done; or with all others | With all others. Otherwise a small partition would keep the wrong backup after a cancellation, without any report. The price is that none splits, expires objects or is backed up until the job ends. |
| Where does a returned replica stay? | In the index; in its whole store; or in a file | A file. Ranges in one index must not overlap, and a store also holds replicas that are still needed. It costs one copy of the live records. |
| Which of two copies is newer? | Clocks; or log positions | The partition stores the log position of its backup and each user's first write. A returned object is recovered only if it changed after the former, and the current one not after the latter. |
| Who moves photos? | Whole tasks on blob nodes; or single files | Single files. Only the leader may commit an import, which is what stops a paused node. |

These were decided by reasoning. Only the chosen design was built.

## What failed

The figures are from `BenchmarkRestoreOfEverything` on a busy machine, and the variants ran one after the other. [Capacity](capacity-measurements.md#backups) has the final ones.

| Attempt | Result | Change |
|---|---|---|
| Mark users as done in steps of one second | A user with one note waited a minute for a video in the same step | Each user has an import of their own |
| Priority only for users whom the sweep has not begun | The user waited 20 to 23 s of a restore of 23 to 26 s (3 nodes, 16 MiB/s) | Copies in flight are sent again with priority |
| That change alone, on the guess that it was the cause | 30 to 33 s of 35 s (12 MiB/s). The import's own existence checks counted as requests, so everyone had priority. | They no longer count: 1.9 to 2.6 s |
| The leader picks another volume if the first has filled | 134 of 406 copies were repeated, at 23 MB/s | The blob node picks one and keeps the bytes: 33 to 37 MB/s |
| A random member of the volume reads the file | 12 nodes: 102; 102; 103 MB/s, 2.9 times the rate of 3 | The member with the fewest copies: 138; 138; 137 MB/s |

A new expiry time raises a record's revision, which would have made every restored object look as if it had been written since. Such a change now keeps the revision of the payload.

## Returned replicas and recoveries

Six faults remained after the first design. Each has a test in `test/backup/returned_guards_test.go` that fails on c778792.

| Fault | Options | Choice |
|---|---|---|
| `recover` skipped settings, held copies and, on an old replica, objects that a damaged backup lacked | Treat every old difference as unordered, which fails for each stale replica; or record where the restore was inexact | The partition keeps the report of its fill. In its inexact ranges everything is compared. |
| `discard` deleted what was not recovered | Remember a successful recovery; or compare again | Compare again, because another replica may have returned since. The controller checks that the comparison covered the current replicas and incarnations. |
| 11 of 2,000 objects that were deleted during `recover` came back | Refuse the user's writes meanwhile; read tombstones in apply, which replicas purge independently; or replicate the last deletion | The last deletion in each of 16 groups of a user's objects. It costs one index write for each deletion, only in restored or recovered partitions. A failed condition repeats the comparison. |
| An interrupted `recover` reported 3,957 of 4,000 objects | Count in a dry run first; or store the log index at the start | The index. An identical object that changed after it counts as recovered. |
| A sweep deleted the chunks of a disk that had not returned yet | A timeout; or an administrator's command | The command, stored in the partition. Upload IDs are random, so all unknown uploads of live users are spared, including those of dead gateways. |
| After `key-service recover`, a recovering partition accepted a held user's deletion | The key archive; or the partition | The partition, as for fills |

## Speed of the commands

These are single runs of the commands with notes of 1 KiB, on three storage nodes that shared one busy 32-core machine.

| Command | Small input | 100,000 objects |
|---|---|---|
| `backup restore --user` | 0.2 s for 4 objects | 7 s |
| `backup restore --user --prefix` | 0.1 s for 2 of 4 objects; 1.6 s for 10 of 100,000 | 9 s |
| `backup restore --file` | 0.2 s for 10 users | 16 s for 10,000 users |
| `backup restore --user --rollback`, from a restore point with 38 deltas | 0.6 s for 2 of 11 objects | 1.7 s for 2,000 of 51,000 |
| The same with `--file` | Not measured | 5.8 s for 20,000 objects of 10,000 users |
| `partition returned recover` | Not measured | 6 s |
