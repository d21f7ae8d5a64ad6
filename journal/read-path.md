# The read path

## Problem

Reads of 1 KiB stopped at 149,000/s, against a target of 230,000, and a mix of half reads was slower than either pure workload. Unless a figure says otherwise, it is
a single closed-loop run of 5 s on 2,048 connections, on a 32-core machine that was compiling other code. CPU time per read is more reliable than the rate.

## Roofline

A read cannot avoid the generator (19 µs), the gateway's three system calls (17 µs), its signature and record cryptography (10 µs) and one batched trip of 1.2 KiB through
TLS (about 4 µs). That is 50 µs, or 640,000 reads/s on 32 cores. The baseline took 124 µs: 79 in gateways, 21 in storage nodes and 24 in the generator.

The guess was that Pebble and the disk dominate a storage node. With 4,000 objects it was wrong: lookups were 19% of its CPU, and the rest was messages and the scheduler. With
half reads of 300,000 users it was right. The log is written with `O_DIRECT`, so every fresh value came from the disk, one read of a batch after another, and `pebble.Get` was
14% of the CPU because every checkpoint adds a table to search.

## Changes

| Change | Before | After |
|---|---|---|
| Caches of index entries and payloads, and overlapping disk reads; half reads | 71 µs of storage CPU per request, 1.9 KB from disk per read | 36 µs, 0.6 KB |
| The same, reads of 4,000 objects | 21 µs of storage CPU | 16 µs |
| Batches of all partitions sent together under load, alone | 219,000/s; gateways 55 µs, storage 16 µs | 240,000/s; 49 µs, 13 µs |

The three parts of the first change were not timed separately, and its later run also had a faster HTTP layer, which makes batches larger. Half reads went from 89,000 to
198,000 requests/s in those runs, between the 168,000 writes/s and the 228,000 reads/s of the same cluster.

Payloads are cached by address, which is never reused, so nothing invalidates them. Entries are replaced under the partition's lock. Both caches are rings without pointers,
which the garbage collector does not scan.

| Not adopted | Reason |
|---|---|
| One batch in flight per partition, not 8 | 17.9 against 19.4 µs of storage CPU on a saturated machine, and one slow disk read would delay the whole partition. Batching that waits only for the previous reply keeps exchanging small messages as fast as it can. |
| One call per node for all its partitions | Not built. A partition without a quorum would hold up the others, and older nodes could not serve it. Sending at the same moments shares the system calls without either cost. |
| Leader leases in place of ReadIndex | The fence must not depend on a clock. |
| 12 cores per gateway in `dev` | 274,000/s, against 291,000 with 8 |
| `MADV_COLLAPSE` on one gateway's heap, beside an unchanged gateway | 48.4 against 50.5 µs, and 47.2 against 54.9 on 12,000 connections. Two unchanged gateways gave 48.5 and 46.5, so the gain is unproven. |

## Result

The runs above, except the baseline, and the HTTPS run used a custom HTTP server that was later replaced by fasthttp again. With fasthttp, the search for p99 ≤ 50 ms
(`bench --users 4000 --read-fraction 1 --erasure-rate 0 --duration 8s --trial-duration 2s --warmup 1s`) ended at 220,156 reads/s with 8 cores per gateway, and later at
255,626 with 10 and other tuning of the gateway, one run each. That run took 99 µs per read.

The search is unstable. Every failed trial failed within 2 s, after the generator had opened about 10,000 connections, once at 191,000/s although 210,000/s then
had a p99 of 5 ms. A closed loop of 10 s gave 304,000/s.

## One client

A read crosses six sockets in sequence. Six hops between blocking processes took 0.31 ms on this machine, and a read 0.9 ms. `perf` showed why: each hop wakes not one thread but
up to three, and the runtime's monitor thread alone was 20% of the CPU. Median latency in ms, two alternated runs of 2 s:

| Transport | Read | Write | Decision |
|---|---|---|---|
| Reference | 0.89, 0.94 | 1.64, 1.66 | |
| Raw system calls, which do not wake the monitor thread | 0.81, 0.80 | 1.58, 1.58 | Kept |
| No yield before a batch is written | 0.92, 0.80 | 1.63, 1.45 | Not adopted: the gain is within the noise, and the yield batches frames under load |
| Both | 0.73, 0.78 | 1.46, 1.50 | |

At full load, raw calls gave 254,000 against 277,000 reads/s, at 65 against 64 µs in gateways and storage nodes.

## HTTPS

188,000 reads/s against 240,000 over HTTP. A gateway spends 5 µs more per read, and the generator 22 µs more, so the server was left as it is.
