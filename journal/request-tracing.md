# Request tracing

**Problem.** No log had a request's ID, and nothing explained a slow request or named the busiest user. The work on stalls needed the time of each stage, at under 1% of the CPU time,
in a form that also suits a gateway without a goroutine for each request.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the record travels | A value in the pooled request, and a pointer in the backend's inputs | A context value: it allocates, and an event loop has no context for each request |
| Stages on storage | Four durations in 16 bytes at the end of each batch's reply. The rest of the round trip is `network`. | Timestamps: they would compare the clocks of two nodes |
| What counts as `sync` | The wait for the leader's previous sync, plus its own until the commit | Only its own: the followers commit without a slow leader, whose disk shows only in the wait before the append |
| Naming a user | A keyed hash, and a bounded lookup of subjects in the background | The ID in the trace: it would outlive an erasure. The subject beside each cached key: 32 bytes for each of 4 million keys. |
| Finding busy users | A majority vote in each of 4,096 slots, without a lock | Counting only while `top` runs: free, but blind to the load that has just ended |
| `--follow` | Overlapping polls, with duplicates removed by request ID | A cursor: it needs a position for each gateway, which a restart resets |

The rejected designs were not built.

## Cost

The method: a `dev` cluster under `bench --workload app --users 50000 --sessions 5000 --erasure-rate 100 --photo-rate 2.5 --photo-read-rate 25 --signup-rate 20 --rate 30000`, and a CPU profile of
25 s from every node. The cost is the samples in the tracing code and its clock reads, divided by all samples of the nodes, without the generator. The machine was busy with other work, so a
comparison of rates could not have resolved 1%. The figure misses what the larger structures cost other code in the caches.

| Version | Write p99 | Cost |
|---|---|---|
| Every request counts for `top`, and the histograms draw their own random sample | 15 ms | 2.5 of 243 s, 1.03% |
| The request ID selects one sample for both; no clock read on a follower or for an inline body | 30 ms | 1.57 of 173 s, 0.91% |
| The same while the machine stalled, so that far more requests were retained | 432 and 959 ms | 1.3% and 1.1% |

We expected the clock reads to dominate. They were a third. The rest was cache misses: the shared counters, the hash's and the random generator's state, and the record itself, which another
core has last touched. Sampling cut the recorder from 0.67% to about 0.2% of a gateway's time. What remains is mostly for each batch or each wake-up, and shrinks with larger batches.

## What failed

- In the first run on a real cluster, the latest traces were all 404 and 410, which the workload expects. They hid the slow requests, and used up the lookups of subjects.
  They now have a buffer of their own, and appear only on request.
- The fault tests plant bugs by wrapping `Commit` and `Scan`, which the gateway no longer called. They now wrap the variants that take a record.

## Not covered

The time in the socket before the gateway reads a request. `TCP_INFO` has it, but a system call for each request costs more than all of the above. An event loop can take it from its own wake-up.

## A newcomer's test

A model that had only the manual and the binary was told that some saves were slow and traffic was high. One storage node's syncs were delayed by 150 ms, and one of 500 users sent 900 requests/s.
It named both correctly in 17 s, with `status`, `trace`, `top` and `erasure list`. It missed the sync latency and the data directory in `status`, the leader in `trace --summary` and `partition list`,
and the operations in `top`. Those were not added.
