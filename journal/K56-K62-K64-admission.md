# K56, K62 and K64: needless and late refusals

**Found by** the measurements in [admission control](admission-control.md) and [at full size](faults-at-full-size.md), and by a simulation test that failed in 7 of 320 runs.

**Questions for 32 cores.** Eight shared cores cannot saturate one role and leave the others idle. Do real storage processes with pauses still get requests refused? What is the others' latency beside a moderate flood?
The machine lost up to a quarter of its CPU time to other guests, and its data directories were in memory. Both builds ran at the same time, on cores of their own.

## K56: a healthy cluster refused writes

**Cause.** A closed window was the mean throughput times the target latency. It therefore shrank without end while anything but its own queue kept the mean latency above the target: pauses, jitter,
or another partition's flood on the same disk. At full size a queue has only 36 writes a second, so its window was 2, and random arrivals alone kept it standing. The earlier models had regular arrivals, and missed that.

**Fix.**

- A window grows while over a quarter of its requests take under 45 ms, up to 250 ms of work. A pause raises the mean latency, but only a queue raises the lower quartile.
- An empty queue whose requests are mostly that quick has no backlog, however often the resource pauses.
- A window is at least 4, and at least 16 while one user floods another partition. Until an overload it also holds the queue's usual rate.
- In a flooded queue, the other users may wait 500 ms instead of 80, since only a pause makes them wait.
- The allowed wait doubles after a drain, where it rose by 30 ms.
- The demand during a trial no longer includes what waited before it.

| Refused share | Before | After |
|---|---|---|
| Model: 40 ms, pauses of 100 ms in every 200, after an overload | 69% | None |
| Model: 12 and 48 queues with random arrivals, 25 ms, pauses for half of the time, after an overload | 23%; 16% | Under 0.1% |
| The same at 40 ms, with other random numbers | 62%; 5% | 0.2%; 0.05% |
| Model of a flood beside two light queues: runs with a refusal of others | 31 of 40 | None |
| Real: each storage node pauses for 29% of the time | 0.15% | None of 823,000 |
| Real: they and one gateway pause for 40% | 24% | **0.7%** |
| Real: the storage nodes pause for 50% | 51% | **5.7%** |

The real rows are writes of one run of 70 s each, with `experiments/delayline` at 12 ms, 3 gateways, 3 storage nodes, 96 partitions and 24,000 requests/s of the app workload.
Each process was stopped on its own, for 100 to 300 ms at a time. Whether the last two rows had spare capacity is unknown: a write needs two nodes to run.

**Cost.** A resource with pauses may hold 250 ms of work. At twice the capacity, the model's throughput and p99 are about as before: over 36 runs, the worst p99 rose from 259 to 380 ms.

**Tests.** `TestOverloadEndsDespitePausesOfHalfOfTheTime`, `TestSmallQueuesWithRandomArrivalsAndPausesRefuseAlmostNothing`, `TestPauseDuringAFloodCausesNoRefusalOfOthers` and `TestFloodCausesNoRefusalInOtherQueuesOfItsDisk`.

| Wrong guess | Evidence |
|---|---|
| Every window can be at least 8 | 48 such windows are a queue of 96 ms. Their trials then measured each other, and the p99 of an overload rose from 150 ms to 2 s. |
| That bound is safe if only synchronized trials run, or only while few requests are refused | The p99 still reached 2.4 and 2.1 s. |
| An idle interval can end an overload at once | A real overload with pauses then held 330 ms of work instead of 150. |
| Growth needs no share for the usual rate | After a stall, the queues with a small backlog took the capacity, and the others refused up to 14,500 requests. |

## K62: slowly rising demand was an overload only after 13 to 35 s

**Cause.** A full connection pool holds the arrivals near their usual rate, so the counts show no excess, and the backlog got the 30 s that are meant for a stall.

**Fix.** A queue whose completions have never trailed the usual rate has 5 s. `TestRisingDemandIsAnOverload` now allows 8 and 10 s.

**Cost.** A burst that takes over 5 s to work off is refused.

**Open.** Behind a link of 1.2 s, the first refusal still takes over 5 s, because a trial waits for all that the open window has admitted. [An earlier attempt](admission-control.md#what-trials-cost-against-the-earlier-limiter) gained at most 4 s.
`TestKnownIssueOverloadBehindASlowLinkIsRefusedLate` is expected to fail.

## K64: a moderate flood of one user delays the others

**Cause.** A user's share was limited only in an overload, which needed a wait of 30 ms for the CPU.

**Attempt.** A wait of 4 ms now suffices if users with 128 requests send most requests, and others at least 1%. In the model, the others' p99 beside 2,048 connections fell from 44 to 6 ms (`TestModerateFloodOfOneOwnerLeavesTheCPUToOthers`).

**Real processes showed no gain.** These are the others' p99 in ms in the median second, in three runs of `abusive-user` with 2,048 connections:

| Gateways | Before | After | The flood was refused |
|---|---|---|---|
| One core each | 39, 47, 37 | 43, 31, 40 | By both builds |
| Spare cores | 58, 67, 43 | 59, 40, 38 | By neither |

**Open.** In a profile of the second case on fewer cores, 7 of a request's 32 ms were in the socket, and the rest was spread over the path to storage. That is below the latency at which a window closes.
A share for each user in an open window would put a lock on every request, and limit the throughput of one user behind a long link, so it was not built.
`TestKnownIssueFloodWithinTheTargetLatencyDelaysOtherOwners` is expected to fail.
