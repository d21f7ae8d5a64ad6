# Batching in the replication layer

## Problem

The budget for a replicated 1 KiB write is about 110 µs of CPU, gateway included. The first profile of three hosts at 150,000 entries/s showed `raft.Step` at 7% of the CPU, system calls at 20% and the Go scheduler at 19%. The cost is per round of messages and per sync, not per entry.

## Options

`BenchmarkOpenLoop`, 150,000 entries/s, 16 groups, three hosts in one process, `GOGC=400`, 4 s for each run. The variants ran alternately, three times, on a shared 32-core machine at a load average near 28. Each row differs from the reference in one respect. The p99 column mostly reflects other users of the disk.

| Variant | CPU per entry (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Reference: the next write starts when the last sync ends | 24.8, 19.3, 28.9 | 3.8, 7.9, 3.3 | 20, 132, 29 |
| Proposals are appended at once, not held until the previous sync | 82.2, 68.3, 79.3 | 2.1, 2.8, 2.8 | 15, 15, 16 |
| etcd/raft's empty appends announce each commit | 38.7, 33.0, 32.5 | 2.3, 2.9, 3.1 | 9, 28, 15 |
| Buffered writes, not `O_DIRECT` | 34.3, 31.3, 30.8 | 2.4, 4.8, 3.1 | 7, 718, 17 |
| **Writes spaced by the entry rate, at most 3 ms (chosen)** | 17.8, 17.6, 18.4 | 6.3, 7.7, 6.3 | 20, 20, 20 |

The losing variants are one-line changes: return true for the sync condition in `canAcceptProposals`; return true in `allowEmptyAppend`; empty `enableDirectIO`. The reference is the `baseline` tag, or `maxBatchInterval = 0`.

## Decision

Spend latency, of which the 50 ms limit leaves plenty, to save CPU. The interval follows the entry rate so that a single client never waits. An interval that follows the size of the previous batch was rejected on paper: it feeds back on itself and would cap a few closed-loop clients near 7,000 writes/s.

The key service and the controller keep the empty appends, because a seal round waits several times for followers to apply.

## Wrong guesses and open points

- The two copies of each entry (into the record, then into the batch) looked like the cost to remove. They are 3% of the profile.
- A faster disk costs more CPU: syncs of 0.5 ms produce smaller batches. The noisy reference run with a p50 of 7.9 ms was its cheapest.
- The gain from spacing is measured only in this benchmark. One paired run of the whole cluster fell on a load average of 180 and shows nothing.
- Sending each ReadIndex heartbeat to one follower instead of two was not built. Under a read-only load the Raft workers took 20% of a storage node's CPU, and the storage nodes 17% of the cluster's.
