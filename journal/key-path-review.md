# Review of the key and consensus path

Scope: the speed changes after commit fd473c8 in the key service, the key tree, `multiraft`, leadership placement and the
controller's archive, read against P1 to P5 and the threat model.

## Faults

### Pebble's marker could survive without its manifest

Pebble v2.1.7 (`atomicfs.Marker.Move`) creates and syncs a manifest, creates the marker that names it, removes the old marker, and only
then syncs the directory. It does so at every start. Neither our wrappers nor our options cause this: a plain database with its log
off shows both results.

| A power loss keeps only | Result |
|---|---|
| The new marker | `Open` fails, and the node treats its disk as corrupt |
| The removal of the old marker | The database opens empty. `MemFS.CrashClone` never produces this, because it keeps no removal. |

POSIX allows both. A filesystem that journals directory changes in order, as ext4 and XFS do, should produce neither; that was not
tested with a real power cut. But P1 assumes only that a completed `fsync` is durable, and "the node rejoins" is no answer: after an
outage all nodes start together, so a second outage finds them in the same step.

`durable.NewPebbleFS` syncs the directory before a marker is created or removed, for the key database and the storage index. It costs
two syncs for each new manifest. `TestPebbleSurvivesReorderedDirectoryChanges` fails in both ways without it.

Restoring the crash test's random half was not enough: it passed seven times without the fix, with one start in the workload. With
four starts and four partial images at each operation, it failed three times out of three.

### The archived policy could stay outdated

A controller leader wrote each file once. The late write of a deposed leader, or damage, stayed until the next election. A recovery
would then apply an earlier, possibly shorter, backup retention, or wait for an operator. The leader now compares the files every minute
(`TestArchiveRepairsOutdatedAndDamagedFiles`). Versioned file names would close that minute too, but would not repair damage.

### Batches could exclude a single erasure

Batches could fill the backlog exactly, and one that was applied but not yet answered counted twice. A request for one user then
waited for an epoch, and got `SlowDown` after 5 s. It now has 4,096 slots of its own and ignores reservations
(`TestBatchesLeaveCapacityForSingleErasures`). The evidence was one failure of the new purge test under the race detector on two cores, at
about the time of its first single request. Its message was not kept, and nine more runs got past that point, so the cause is inferred.

### A fault test had become weaker

The rolling restart and kill tests got a load balancer, so that gateways could restart too. It also routed around a gateway that was
unready while another node restarted, and those requests had counted as failures. It now reroutes only for a gateway's restart. The
simulations and the Spin model lost no case and no check.

## Suspicions that were wrong

| Suspicion | Why not |
|---|---|
| After a kill, Pebble reads an unsynced manifest, the Raft log is truncated, and a power loss takes both | `Open` writes and syncs a new manifest. `TestContentsAtOpenSurviveAPowerLoss` guards that. |
| A full disk during a flush is classified as corruption | `TestFailureAtEveryOperationOfAFlushIsRetried` |
| A voter confirms the old term after voting | The replica publishes a new term before it handles the `Ready` that sends the vote. |
| A restarted follower, or a transfer, shortens the leader lease | Followers promise nothing. The successor waits, from its own election on. |
| A membership change gives two disjoint majorities | Changes are single, and a leader proposes the next only after applying the last. |
| The tombstone filter misses a subject | It answers only once complete, starts recording before its scan, and belongs to one state, which a snapshot replaces. `TestPurgeBeyondTheBacklogLimitSurvivesASnapshotOnEveryNode` tries to recreate 75,536 users. |
| A seal key is destroyed while its successor's epoch is only in the write buffer | An entry is applied after the local Raft log has synced it, and that log is kept until the buffer is stored. |
| The successor of a rejected epoch commits | Its parent epoch and its base root version are both stale. |
| A heartbeat on the control lane overtakes an append | It names only indexes that the follower has acknowledged. |

## Limits that remain

- The simulation's default seeds pass with the wait for a predecessor's lease set to zero. `TestDeposedLeaderContradictsNoAcknowledgement`
  fails without that wait, and also without the confirmed second lookup of an unknown user.
- Small erasure requests that fill the backlog can starve a large one. It gets `SlowDown`, so P4 does not cover it.
- `audit` does not read a `.flush` table that a crash left. Its records are also in the Raft log or at the snapshot's sender.
