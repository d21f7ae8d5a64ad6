# Many gateways and record nodes

## Problem

With 8 gateways, 9 storage nodes and 60 partitions, 32 cores served half the requests that they serve with 2 gateways and 3 storage nodes.
A write batch held one write, and 60% of Raft's messages confirmed reads. On 56 real machines, each record node handled
81,000 to 94,000 TCP segments/s at 60,000 writes/s, tunnel included, and those set the latency.

## Roofline

Work for each request is the same in both shapes: about 125 µs at saturation. What differs is the number of links. If every link sends once in 4 ms,
a second has 18,000 sends from gateways, 36,000 replies (reads and writes end at different times), and 13,500 sends between storage nodes that have two peers each
(40,000 with six), besides 2,250 syncs. At an assumed 30 µs for a send with its wake-up and 300 µs for a sync, that is 2.7 of the 20 cores that the cluster gets.
The key nodes' purge costs the same at any rate. So about 85% of the default shape's rate is the limit at 4 ms.

## What each change gives

`scripts/measure-request-cost.sh --workload app --users 100000 --duration 10s` on 32 EPYC cores. **These are single runs on a host with other guests**,
so the segment and sync counts are firm, and CPU differences under 10% are not. Segments exclude the two of HTTP. Each row adds one change to the row above.

| At 50,000 requests/s | Segments | Syncs | Storage CPU, µs | Cluster CPU, µs |
|---|---|---|---|---|
| Before | 3.51 | 0.076 | 199 | 400 |
| First pages of listings on the default lane | 3.15 | 0.062 | 170 | 358 |
| Rounds of 4 ms for appends and syncs | 3.85 | 0.042 | 195 | 409 |
| One confirmation for each peer and round, parallel to the read | 2.78 | 0.040 | 162 | 378 |
| Two peers instead of six | 2.35 | 0.041 | 149 | 373 |
| Gateways pace by their core count | 2.49 | 0.041 | 152 | 388 |
| 9 partitions instead of 60 | 2.32 | 0.040 | 135 | 353 |
| Not kept: rounds and gateway pacing of 8 ms | 1.27 | 0.021 | 90 | 308 |

The first two rows ran while the host was busiest (a write p99 of 223 and 114 ms, against 24 to 73 in the others). A starved node batches by itself,
which is the likely reason that the third row has more segments. The last row raised the median write from 8–12 ms to 18 ms, and real networks leave no such room under 50 ms.

| Closed loop, 2,048 requests in flight | Requests/s | Segments | Cluster CPU, µs |
|---|---|---|---|
| Before, 60 partitions | 72,000 | 2.31 | 282 |
| All changes, 60 partitions (busy host) | 76,000 | 1.33 | 247 |
| All changes, 9 partitions (busy host) | 85,000 | 1.15 | 221 |
| A later commit, 9 partitions, without pacing by cores | 100,000 | 0.93 | 203 |
| The same with it | 116,000 | 0.70 | 172 |
| The same with limits of 8 ms | 111,000 | 0.63 | 175 |

[Three alternating runs](#result) of the result reached 52 to 72% of the default shape's rate, so the target of 75% is missed.
One run with 60 partitions gave 110,000 requests/s, inside the range of the runs with 9: with rounds, the partition count matters little.

The variants that lost are changes of constants: `maxRoundInterval`, `maxPacingDelay`, `cpuTimePerRequest`, and the early end of `chooseCopysets`.

## Result

The app workload on 32 EPYC cores, with 8 gateways and 9 storage nodes (60 partitions in 0.3.0, which splits 9 into 51, and 9 now), and with the default 2 and 3.
Each cell lists three alternating runs of 10 s. Other guests slowed the host in the first two, by different amounts.

| Measure | 0.3.0 | After these changes |
|---|---|---|
| Many nodes, 2,048 requests in flight: requests/s | 40,000; 80,000; 85,000 | 93,000; 79,000; 124,000 |
| Default shape, the same | 100,000; 144,000; 164,000 | 140,000; 151,000; 172,000 |
| Many nodes at 50,000 requests/s: cluster CPU per request, µs | 412; 393; 417 | 327; 367; 362 |
| TCP segments per request, beyond the two of HTTP | 4.2; 3.9; 4.4 | 1.7; 2.0; 2.1 |
| Log syncs per request | 0.12; 0.11; 0.14 | 0.04; 0.04; 0.04 |
| Write p99, ms | 68; 50; 26 | 192; 21; 17 |

## Decisions

- **Rounds, not one call for each node.** A call that spans partitions makes a partition without a majority delay the others. Frames that leave at
  the same moment share the packet and the system call without that.
- **Confirmations bypass Raft's workers.** A follower answers from a published term on the connection's goroutine. Anything unusual falls back to ReadIndex,
  so the fast path has no retries and never changes a leader.
- **The interval follows the number of gateways.** A rate alone cannot tell 64 clients that wait for each reply from 20,000 independent ones. A rule that
  gives 4 ms at 15,000 requests/s would, by calculation, halve the rate of the former.
- **Two peers.** A failed node's leaders and the sources of its rebuild are now on two nodes instead of up to 18. A rebuild usually goes to one spare node, which bounds it anyway;
  its duration was not measured again.
- **Splits and moves ignore fluctuations.** Splitting only while nodes are unbalanced was not enough. On real machines, sessions moved a partition's load by ±28%, and within 70 s
  27 partitions had become 40 and every node had all six possible peers. Ignoring 50% left modelled nodes 22% from the mean load; 30% leaves them within 16%.

## Wrong guesses and failures

- The target of 220 µs at 50,000 requests/s assumed that the extra cost came from the shape. **The default shape of 0.3.0 also takes 360 µs at that rate**, against 137 at saturation.
  A process that is mostly idle pays for a wake-up with nearly every request, the key nodes' fixed 2.5 cores are 50 µs, and in these short runs first touches of memory
  took a tenth of the gateways' time. One core for each gateway cut theirs from about 175 to 142 µs. The target is missed.
- **Holding socket writes while the workers run has no proven gain.** Without it, one closed-loop run on a quiet host gave 129,000 requests/s and 0.66 segments, against 124,000 and 0.67.
  Another gave 63,000 on a busy host. With two cores, the yield before each write already collects the frames. It stays because the runs on real machines, whose nodes
  have idle cores that would send each frame at once, included it. That case has not been compared on a quiet host.
- The first draft read at the leader's applied index, since no client knows of a later write. That is wrong across a split: both followers can apply it and run the child
  before the leader's disk has synced it. A read now waits for the commit index.
- ReadIndex counted followers in recovery, which may have lost a vote with a part of their disk. A partition's followers now confirm nothing until they have caught up.
  The key nodes' groups [followed later](catch-up.md#confirmations-by-replicas-in-recovery).

## Keeping two peers

The [large run](large-run-with-volumes.md) began with two peers for each record node and ended with many, and its 108 partitions had become 216. Its controller's inputs were not kept, so the causes come from the code:

- Every move of a single replica added peers, and nothing removed them. A modelled growth from 3 to 102 nodes ended with 7 peers for each.
- Sizes come from reclamation passes, which during a bulk load are of very different ages.
- One unbalanced or dead node split every coarse partition in the cluster, and so did zones of different sizes, which no split can balance.

The planner now divides the nodes into disjoint copysets and balances whole partitions between them. The modelled growth has two peers at every step, and so do 150 nodes after 15 replacements, 15 drains and a doubling.
The price is balance: at 102 nodes the worst node is 12 to 18% from the mean load, and a balancing move copies three replicas instead of one.

| Option | Outcome |
|---|---|
| Replace all three replicas in one move | Not built: the planner has so far changed one member at a time, and the fault tests cover only that |
| Derive the copysets again in each pass | Not built: a partition that has made one of its three steps looks like one that should go back |
| The same tolerance as between nodes | Up to 10.3% from the mean bytes and 21.8% from the mean load. Three quarters of it stays within 10% and 20% |
| Split only on the heaviest nodes, also during growth | 200 partitions instead of 763 with little data, but up to 39% from the mean load. With few partitions, the ignored 30% of each no longer averages out |

The tolerance was chosen on the one population that the test uses. None of this has been timed on real machines.

## A stalled connection

A connection whose ping timed out refused calls for 5 s before it was replaced, while the gateway gives 503 after 2 s. With a connection that delivers nothing, at about 1,000 writes/s on loopback,
2,974 of 3,200 writes failed. With a handshake on a second connection as the evidence that the peer is alive, none does. Closing at every ping timeout was rejected, because a paused peer would get every queued request twice.
That the large run's episodes had this cause remains a guess.
