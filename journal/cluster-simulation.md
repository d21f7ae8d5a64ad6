# Whole clusters in virtual time

**Problem.** The tests with real processes run on real time, so a busy machine fails them by chance: about half of the entries in
[intermittent-test-failures.md](intermittent-test-failures.md) are slow syncs or a starved CPU. Their remedies made tests less like production.
Killing a process also keeps the page cache, so no test of a whole cluster checked a sync. [docs/design/testing.md](../docs/design/testing.md) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Wall clock of a node | `clock.Clock`, read only where a time is stored or sent. `time.Now` stays for durations. | Threading a clock through all 230 calls: synctest already virtualizes durations. A patched `time.Now` with an offset for each goroutine: it cannot be forgotten, but rebuilds the standard library and serves no package test. |
| Filesystem | Real files, with an undo log of unsynced writes and creations. | Pebble's `MemFS`: blobs, seal stores and pinned paths need descriptors, and `audit` and `key-service recover` read real files. |
| Crash | The process's file calls block forever, its sockets close, and its descriptors are replaced by `/dev/null`. The last also stops direct writes through pinned paths. | Failing its calls with EIO: the dying node would react, by retiring its store. |
| A mutex that is held across a wait | One table of the runtime marks mutex waits as durable. That needs `-checklinkname=0`, and one process for each test. | A rule against such mutexes: `crypto/tls` breaks it, a slow disk makes every sync such a wait, and each violation would be a rare hang. |
| Steps of an operation | Each sync of a log or a seal store, before and after it takes effect. | Named hooks in the product, which cover only the steps that someone thought of. |
| Randomness | No seam. | Goroutine order differs between runs even on one thread, so seeded jitter would replay nothing. Exact replay stays with the I/O-free simulators. |

The request path gains one nil check for each reading of the wall clock. `BenchmarkWallClock` took 127, 125 and 103 ns for `time.Now`, and 114, 100 and
135 ns through the clock, at a load average of 160. The endpoint now owns its pool of result channels. No end-to-end comparison was made.

## Reverted fixes

`test/mutation/testdata/fixes.txt` switches off one fix at a time. Each was caught with seed 1, in both of two runs. The scenarios were written
from the journal's descriptions, so this shows that the simulation can express these faults, not that its random scenarios would have found them.

| Fix | What the simulation reports without it |
|---|---|
| [KEY-2](KEY-2-leader-that-cannot-append.md) | No receipt while the leader has a wrong MTU |
| [KEY-3](KEY-3-isolated-leader.md) | No write succeeds while the leader reaches only key nodes |
| [KEY-4](KEY-4-stopping-leader.md) | No write succeeds after SIGTERM to a leader with a hung seal store |
| [KEY-23](KEY-23-elections-restart-lease-wait.md) | No receipt, with a dead gateway and an election every 19 s |
| [KEY-24](KEY-24-slow-votes.md) | A bare majority with one slow disk creates no user |
| [DISK-6](DISK-6-damaged-last-batch.md), the wait for a silent voter | The history is not linearizable after a rollback |
| [DISK-27](DISK-27-unreachable-destination.md) | Partitions keep moving to a node with a wrong address |
| [STATUS-1](STATUS-1-isolated-replica.md) | A node is safe to stop, although its peers cannot reach each other |
| [STATUS-2](STATUS-2-unverified-disks-and-gateways.md) | A node is safe to stop beside a hung blob disk |
| [STATUS-13](STATUS-13-ready-with-wrong-clock.md) | A gateway that is 20 minutes behind stays ready |
| [ERASE-17](ERASE-17-new-key-denied.md) | An isolated gateway answers 403 to a new access key |
| [Tombstones in snapshots](fault-tests.md) | A listing shows deleted objects |
| [The order of Pebble's markers](key-path-review.md) | A power loss during a start makes a node abandon its store |

Removing the sync of the log, of blobs or of the seal store is caught too.

## Found

- **A data race.** The storage agent described the log of a running replica while its worker appended to it, in three scenarios under the race
  detector. `DescribeStoredGroup` now uses the status that the worker publishes.
- **A leader that never committed.** `TestRecoveryRequestsFencedErasuresAgain` failed in 2 of 36 runs in virtual time. A node won two elections in quick succession, and an
  append of its first term arrived during the second. etcd/raft answers such a message with index 0 in the current term, and the same leader took that for an acknowledgment.
  It then offered a snapshot, which a recovered key database cannot supply before its first commit, and that commit needed this follower. In other groups it costs a needless snapshot.
  The leader now ignores the answer (`TestAnswerToAnAppendOfAnEarlierTermCausesNoSnapshot`). A shortened reproduction failed within its first 7 runs twice before the fix, and in none of 79 after it.
- **A recovery could not find the key archive's mirrors** just after their set had changed. A package test failed in 13 of 13 runs once it ran in virtual time.
  `key-service recover` now asks every storage node.

## Dependability and cost

Over 1,500 runs of scenarios failed nowhere, 670 of them with the default seed, at load averages of 30 to 190.
The 42 scenarios of that time took 171 CPU seconds, and the longest 16 s. Under the race detector, 34 took 880 CPU seconds, and the longest 157 s.

## Package tests

The cluster tests of `controller`, `keyservice`, `partition`, `multiraft` and `storageclient` were wrapped mechanically. They have the production
ping timeout and failover again, and `HasStableLeadership`, the filesystem without syncs and the deadline that measured the disk are deleted.
The tests of `transport` stay on real sockets, and those of `blob` and `backup` on real time: one blob test needs two readings of the clock to differ, and
some backup tests use an HTTP server.

## Wrong guesses

- The first scenarios waited until the slow load had written to every user, which took 20 to 30 virtual seconds after each fault. Probes of their own cut one
  scenario from 210 virtual and 28 real seconds to 23 and 7.
- One wait in the key service still read the system's boot clock, so its timeout ran in real time. Four package tests showed that.
- "A receipt changed" after a recovery from the archive is the documented exception for the last 0.5 s. The scenario now cuts off the gateways 2 s before the loss, and the checker is unchanged.
- A step of a gateway's clock by 20 minutes gave 403, because the AWS SDK had adopted that gateway's time.
- Without the log's sync, a scenario failed only because its chosen step never came. That mutation now has a scenario that loses data.

## Lines

The seams added about 600 lines and deleted 250. The simulated network and disk, the child processes and the scenarios added about 3,600.
Moving the package tests added about 540 and deleted 300, apart from indentation.
