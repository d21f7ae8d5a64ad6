# Disk bandwidth for chunks and the log

## Problem

2 MiB writes ran at 156 to 211/s, against a target of 238. The suspect was the synced file for each 1 MiB chunk, which
costs about seven write requests where a shared file needs two or three.

## Options

`go -C experiments run ./chunkfiles`, three alternating runs:

| Layout | Buffer of 4 KiB pages, MB/s | Buffer of huge pages, MB/s |
|---|---|---|
| A file per chunk | 963; 903; 942 | 1,722; 1,747; 1,503 |
| Chunks appended to a shared file | 930; 966; 943 | 1,839; 1,805; 1,960 |

**The guess was wrong.** The buffer mattered, not the layout. A direct write from 4 KiB pages has up to 257
scatter-gather segments, more than the 254 that one request to this virtio disk holds; from a huge page it has one.

Shared files would add 3 to 30% more, but need an index of chunks, its recovery, and hole punching or copying for each
deletion. They were not built. `directio.AllocateBuffer` asks for huge pages for chunks, packs and log batches from
128 KiB up. A kernel with transparent huge pages set to `never` gets the old rate.

## In the cluster

| Change | Measure | Before | After | Runs |
|---|---|---|---|---|
| Huge pages | 2 MiB writes/s | 139 | 237 | One each, busy machine |
| Huge pages | 32 KiB writes/s on a fresh cluster | 10,300 | 16,700 | One each, on different machines |
| 4 chunk writes in flight per node, not 2 | 2 MiB writes/s | 267; 312 | 293; 339 | Two, alternating |
| Temporary files created 16 at a time | 2 MiB writes/s | 267; 312 | 310; 333 | Two, alternating |
| All that was kept, with pooled request buffers | 2 MiB writes/s | 151; 189; 178 | 281; 322; 325 | Three of 3 s, alternating |

Four chunks now occupy the disk as long as two did, and `photos` kept a small-write p99 of 15 ms (one run). Creating
files ahead was dropped: it saves a directory write that only ext4 without a journal makes. The pooled request buffers
were not timed by themselves.

Since 0.3.0 the log and packs go [through the page cache](app-workload.md) again. Volumes still use direct I/O.
