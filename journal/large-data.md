# Records larger than memory

## Problem

With 34 million records on a node and memory for a quarter of them, 0.3.0 made one random read for each object of a first listing, and for each record of a
rebuild or a backup. Reclamation and expiry shared one scan of the whole index, with fixed limits for each pass.

The test disk serves about 20,000 requests/s, and one request costs as much as 64 to 100 KiB of transfer. So the roofline is 160 such listings a second, and
35 MB/s of 1.8 KB records, unless reads become fewer.

## Layout

| Option | Outcome |
|---|---|
| Packs that each hold a key range, merged until a user is in at most four | Rejected on paper. It solves listings and exports at once, but moves each surviving value about 3.5 times, and updates the index for each move. |
| Copy a meta into the index only when its value moves to a pack | Rejected on paper. It writes least, but a listing is fast only once that background work has caught up. |
| Live bytes kept exact by a lookup for each overwrite | Rejected on paper: 14 µs and perhaps a disk read per write and replica, against eight scanned entries at 0.34 µs each. |
| Metas in the index, and each pack sorted by key | Chosen. A value keeps its address, and an export reads every pack sequentially, with one block of cache for each. |

The price is an index of 135 bytes per record instead of 55, and one more copy of each value that outlives an eighth of the memory. A preload
of 8 million notes wrote 47 GB on three nodes instead of 23, in the same time.

## Each change by itself

1.25 million notes of 1.7 KB on each of three nodes, with 900 MiB each. These are single runs on a machine whose other load varied widely, so trust the
counts more than the times.

| Version | Disk reads for 2,500 first listings | Rebuild of a node | Full backup |
|---|---|---|---|
| Before | 181,000 | 878,000 reads; unfinished after 60 s | 805,000 reads; 24 s |
| Metas in the index, and reads batched through the scheduler | 161, since this index fits in memory | 955,000 reads; 23 s | |
| Also sorted packs | 127 | 53,000 reads; 13 s | 70,000 reads; 8 s |

With 8 million notes on a machine of its own, in three alternating runs, 2,500 first listings/s had a p99 of 21 to 60 ms and writes one of 16 to 47 ms. Before, 430 to 600
listings/s completed, and most writes timed out. The new runs include the scans that follow a restart. In one pair of runs on the busy machine, a rebuild took 35 s with
900 MiB and 27 s with everything cached.

**The app workload misses its target** of 70% of an empty cluster's rate: 28,000 against 86,000 writes/s. Reading an old note is still one disk read, and
three nodes on one disk made 19,000 a second. The host also withheld CPU time during that run, and not during the other.

## Disk bytes per write

App workload without photos at 30,000 requests/s for 105 s; one node; single runs on the busy machine. The notes were about 2.6 GB.

| Version | Log, GB | Copied to packs, GB | Device, GB |
|---|---|---|---|
| Before | 3.26 | 0.48 | 4.00 |
| New layout and scheduler | 3.28 | 0.61 | 4.28 |
| Garbage waits 30 s instead of 3 | 3.36 | 0.25 | 4.02 |

**That is no gain, and 1.5 misses the target of 1.3.** Waiting for a session to end only pays for the larger index, and some of its copies are merely later.
The runs also differ in their syncs (18,000, 28,000 and 43,000), each of which pads a block. The log alone is 1.2 times the notes, and the fifth of the bytes that survive must be copied
once to free the rest. At 100,000 requests/s with photos, two alternating runs wrote 365 and 364 MB/s before, and 371 and 360 after.

## Finding work

A queue ordered by expiry time would cost an index write and a deletion for each expiring record, and its keys could not start with the storage ID, which splits
need. Spans in memory cost neither, and a budget that falls short only makes each scan yield more. A hash of each photo's key keeps the notes that a user writes
from making that user's span due.

Freeing space reads only the users that changed; see [incremental reclamation](incremental-reclamation.md).

## Limiters

The device's scheduler replaced the pacers of compaction, scrubs and chunk fetches, the mutex of exports and the rate of snapshots. The backup rate stays, because it is a
setting that protects the repository and the network.

## 30 million notes

Notes of 32 B on three nodes with 2,100 MiB each; app workload in a closed loop for 20 s. The load average was 20 to 60, and the runs did not alternate.
The disk served 57,000 random reads/s of 4 KiB with nothing written.

| Version | Writes/s | Write p99, ms | Disk reads per request |
|---|---|---|---|
| 0.3.0 | 6,900 | 10,000 | About 2.5 |
| Incremental reclamation, first load after the preload | 55,200 | 57 | 0.27 |
| Also scheduled index compactions, index prefetch for apply, and rows of packs loaded 64 KiB at a time | 40,200 | 68 | 0.40 |
| The same without the blocks of rows (kept), two runs | 38,800; 40,200 | 59; 62 | 0.40 |
| That version on an empty cluster | 67,800 | 38 | |

**That is 57 to 59%, and misses 70%.** Every run made 31,000 to 36,000 reads/s beside the log's writes, so the disk is the probable limit.
The fall from 55,200 is not explained: earlier runs had added overwrites to the index, but the scheduling of compactions was not timed by itself.

In the second row, about 60% of the disk reads were values, 20% rows of packs and 20% index blocks. Filters were under 0.1%, and an unconditional overwrite reads nothing.
Loading rows in blocks failed: the kernel evicted them within ten seconds, and their misses returned.

A conditional write reads the index during apply. Those blocks are now loaded when the entry is appended. With 1 ms added to each read,
an update with 32 lookups took 0.2 ms instead of 37.

A rebuild beside 10,000 writes/s wrote 180 MB/s at a write p99 of 23 ms, and was stopped unfinished after 61 s. A backup from two nodes wrote 78 MB/s in its first 45 s.
The cached rates were not measured.

## Wrong turns

- `bench --reuse-objects` reported 100,000 wrong answers, on the old version too. Its seed depended on the largest photo size, which differed between the preload and the run.
- The first version of the expiry change read and scanned once for each delete marker, which took a rule change of 100,000 versions from 3 to 21 s. It now takes 2.
