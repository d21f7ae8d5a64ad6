# The key database: creations and cold lookups

## Problem

40 million keys in 10 minutes is 67,000 creations a second, through one sequencer that builds, replicates and
applies one batch at a time. Lookups have 32 µs of CPU each (250,000 a second on 8 cores). Keys are uniformly random,
and a restart may not scan them.

## Method

`internal/keyservice/scale_test.go` runs a one-member key service and its client in one process:

```sh
CGO_ENABLED=0 GOEXPERIMENT=runtimesecret GOMAXPROCS=8 SHREDSTORE_KEY_BENCHMARK_DIR=DIR \
  go test -run '^$' -bench Create -benchtime 3000000x ./internal/keyservice
```

The 32-core machine was shared, with a load average of 160 to 220. The creation rows are single runs, not
alternated, so read them as directions. CPU includes the client.

## Layout

Each user is one Pebble record, so a creation is one write and a lookup one read. A record per leaf would make
erasures cheaper, but each creation would rewrite 1.7 KB on average: 70 GB for 40 million (calculated, not built).
Encrypted user IDs go in append-only chunks, 23 bytes a user, where a second random record would cost about 55.

## Creations

| Version | Users created | Per second | CPU each |
|---|---|---|---|
| `pebble.DB.Get` for two existence and two tombstone checks | first million | 47,000 | 47 µs |
| Reused iterators with last-level filters, sorted tombstone checks | first million | 80,000 | 30 µs |
| Leaf filters, complete only for leaves that this process created | first million | 73,000 | 31 µs |
| The same after a restart | next 2.5 million | 82,000 | 32 µs |
| Leaf filters that fill on first use | first 3 million | 136,000 | 18 µs |

Reads were half of the first profile. `Get` opens a table iterator per level per call and skips the last level's
filters. The first leaf filter gained nothing: in a young tree most users land in a leaf that the same batch creates,
and after a restart no leaf was complete. Scanning a leaf on first use fixed both. The table described below then
replaced the filters, which are in commit ec16d5e. The last three rows also skip tombstone reads until the first erasure, which was not measured by itself.

What remains is the memtable insert (1.6 µs, serial), cipher set-up and compaction.

## Cold lookups

| Version | Users | Per second | CPU each |
|---|---|---|---|
| `Get` for the key and for the tombstone | 1 million | 138,000 | 31 µs |
| Reused iterators; a counter per subject prefix replaces the tombstone read | 1 million | 182,000 | 24 µs |
| 4 batches of up to 1,024 in flight per gateway | 3 million | 160,000; 166,000; 182,000 | 26 to 31 µs |
| Up to 16 batches of 256, read in subject order | 3 million | 258,000; 264,000; 291,000 | 26 µs |

The last two rows were alternated. The gain is parallelism, since the leader answers a batch on one core. I expected
sorting to save CPU, and at this size it did not measurably.

## Wrapped keys in memory

Three million users fit in Pebble's cache, which hid the real cost. With 40 million on five 8-core machines, the leader
answered 105,000 lookups a second, and 155,000 with the smaller batches. In the first profile 78% of the time was in
Pebble, mostly opening a table on each level and managing the block cache; reading the file was 9%.

Every replica now keeps all wrapped user keys in a write-through table, 96 bytes each. It is outside the Go heap, which
would double it and scan it in the collection that follows each seal round. It loads in the background, and a bucket
that is not loaded, or does not fit, is read from Pebble. Filling a leaf on its first lookup would make the first
million lookups after a restart scans of every level.

| At 3 million users, just after a start | Pebble and leaf filters | Table |
|---|---|---|
| Lookups a second, alternated | 292,000; 312,000; 345,000 | 351,000; 379,000; 394,000 |
| Erasures a second, one run each | 9,400 | 10,500 |
| Creations a second, one run each, not alternated | 136,000 | 127,000 |

With 40 million users on the 8-core machines, the loaded table gave 652,000 lookups a second, and the leader's resident
memory rose from 1.8 to 6.6 GiB. After all five nodes were restarted under saturating lookups, the first three 10 s
windows gave 67,000, 124,000 and 200,000. Creating the 40 million took 500 s, with a version from before the filters worked.

## Compaction

[removal-cost.md](removal-cost.md) later replaced the memtable and paced the writes of tables.

In one profile at 556 erasures a second, flushes and compactions were 60% of a follower's CPU. Pebble's event log showed
each flush followed by a tiny one, because the host repeats its request while a flush runs; a 30 s timer added more.
Four flushes then rewrote the next level, on all five nodes at once. Now the repeated request is dropped, the timer is
5 minutes, and each node draws a threshold of 8 to 12 flushes. The three changes were not measured separately.

## Erasures

The rates above include fetching every receipt. On a
five-member `dev` cluster at 556 a second, receipts had a p99 of 0.95 s. At 6,667 a second, with 1 million users and a
load average of 13, there was no backlog in two runs of 18 s, and the p99 was 1.06 and 1.25 s. At a load average of 190
receipts fell behind (4,900 a second, p99 6 s).

Each single erasure request was one Raft entry, so one sync on each member. Starting overlapping calls on 20 ms
boundaries lets them share syncs. A follower went from 0.33 to 0.30 cores, which is within the noise, and the median
request from 17 to 23 ms. It stays because it bounds the syncs of requests at 50 a second on a disk shared with data.

## Failover

From the signal to the end of a `user create` command on the `dev` cluster: 0.44 to 0.48 s for a paused leader (four
runs), and 0.15 and 0.35 s for a killed one. A node with 3 million users served 0.03 to 0.6 s after its start.
