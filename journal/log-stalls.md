# A write waits for the two fastest logs

## Problem

A review asked that notes stay within 50 ms while one replica's log stalls for 100 to 900 ms. A follower's stall cost nothing. A leader's stopped its partitions:

| What waited for the leader's sync | Now |
|---|---|
| The apply, and so the reply: etcd/raft hands out only stable entries | The leader reports an entry as stable when it appends it. Its own acknowledgment still waits. |
| The next batch, outside rounds | It starts once the previous one is synced or applied. |
| Reads, which wait until the commit index is applied | They no longer do. The log serves unsynced values from memory. |
| A transfer to a stalled follower, which blocks proposals for up to 400 ms | The agent's transfer starts at that follower's next acknowledgment. |
| A new leader's first entry | It is applied early too. |

Heartbeats and the confirmation of reads never waited. The rules that keep this safe are in the package comment of internal/replication/multiraft/core.

## Results

The cluster simulation, in virtual time: 150 writes/s, each read back at once. Half of the stalls block writes as well as syncs. No request was refused.

| Stalls | Write p99; maximum before, ms | After |
|---|---|---|
| One disk, up to 1.1 s apart | 441; 886 | 1.6; 3.5 |
| One disk, up to 10 s apart | 437; 888 | 1.6; 3.6 |
| Each disk in turn | 675; 880 | 1.6; 3.5 |

Real processes, with each storage node on an ext4 image in memory that is frozen for the stall, at 600 requests/s. Both builds ran at the same time on 8 cores at a load average of 60 to 106.
At such loads, runs without stalls had a p99 of 65 to 133 ms, so these do not show the 50 ms. Two other runs of the first version with stalls of each disk did, with 29 and 36 ms. No request was refused.

| Stalls | Write p99 before, ms | After | Read p99 before | After |
|---|---|---|---|---|
| Each disk in turn | 778, 782, 799 | 84, 63, 194 | 721, 741, 729 | 72, 55, 150 |
| One disk, up to 7 s apart | 461, 453, 553 | 96, 110, 126 | 436, 426, 477 | 77, 100, 110 |

## Cost

Outside rounds, a batch no longer waits for a leader that happens to be slowest. In the simulation, with exponentially distributed syncs and three seeds:

| Writes/s, mean sync | Appends per write | Syncs per write | p99, ms |
|---|---|---|---|
| 1,000, 2 ms | 0.65 to 0.73 | 1.22 to 1.24 | 16 to 12 |
| 3,000, 2 ms | 0.25 to 0.28 | 0.42 to 0.42 | 17 to 14 |
| 3,000, 10 ms | 0.056 to 0.067 | 0.095 to 0.097 | 85 to 60 |

Rounds never waited for the sync, so their batches are unchanged. In three simultaneous runs at 5,000 requests/s without stalls, which overloaded the machine, the storage nodes' CPU time changed by -5%, +3% and 0%.
Each flush of the index waits for one more sync of the log. A stalled log holds up to 256 MiB.

## What nearly went wrong

- The proof of [absent voters](DISK-26-torn-write-beside-a-stopped-voter.md) assumed that a leader has what it acknowledges. A crashed replica now reports that it may not, unless its own marker rules that out (`TestAbsentVoterIsAwaitedIfTheLeaderMayHaveLostAnAppliedEntry`).
- The handover after a sync of 1 s required a follower that is ahead of the applied index, which none is any more.
- After a failed write, `Append` returned an address without data, which a leader could have applied.
- The first version kept transfers as they were. One of its three real runs with rare stalls had a maximum of 672 ms, and 8 more elections than the others.
- Without the index's wait for the log, a crash during a stall makes the node discard its store (`TestStalledSyncThatFailsLosesNothing`).

Two tests of package core assumed a flush that precedes the log's sync, and now sync first. `TestTraceTellsTheSlowDiskOfALeaderFromSlowLinks` required a delay that no longer occurs, and now cuts off one follower.

**Tests.** test/simulation/logstalls_test.go, and `TestSimulatedStalls` in package core, which passed 2,000 seeds. On real processes, ten kills of a node during its stall lost no write and no store.

**Limits.** A read or an apply that misses the leader's caches still waits for its device; no test stalls reads. A split, a membership change and the key nodes' groups wait for the leader's sync.

## The overload scenarios with seeds 12 and 16

In each of the three failing runs, the standard load drew a photo of 1 to 2 MiB. That takes all three disks of 2 MiB/s for 0.5 to 1 s, and the notes queue behind it.
With that photo shrunk and the same random numbers, all pass. The cause is the order of writes on the disk, not admission. The scenarios are unchanged.

Yielding to the log did not end them: of the seeds 101 to 140, the same four fail before and after this release's speed changes (101, 104, 106 and 134), with a p99 of up to 2.7 s. Seed 1, which CI uses, passed 96 of 96 runs.
