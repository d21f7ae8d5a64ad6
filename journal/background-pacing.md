# Background work and stalls of the storage nodes

## Problem

The app workload missed its p99 of 50 ms well below its peak rate. Slow seconds coincided with compactions of the index and with reclamation,
whose I/O was paced but whose computation was not. Storage also wrote about 1.35 bytes for each byte of notes and replica.

## What background work costs

`go test ./internal/storage/engine -run - -bench AppWorkload -benchtime 240x` drives one node's index through 240 s of the workload at
80,000 writes/s, without payloads and with a reclamation pass every 10 s (now 15). The notes are 135 MB/s. Single runs on a busy Xeon; CPU seconds are from a profile.

| Write buffers, MiB | Flush interval, s | Flushes per compaction | Other | Flushed, MB/s | Compacted, MB/s | CPU of compaction, s | CPU of reclamation, s | CPU of reads and scans, s |
|---|---|---|---|---|---|---|---|---|
| 48 (before) | 5 | 4 | | 6.3 | 15.0 | 26.5 | 32.1 | 23.2 |
| **192 (kept)** | 5 | 4 | | 5.6 | 7.6 | 14.7 | 33.9 | 23.8 |
| 192 | 5 | 8 | | 5.6 | 4.8 | 11.5 | 46.8 | 26.8 |
| 192 | 5 | 6 | Blocks of 8 KiB | 5.6 | 5.6 | 13.3 | 42.5 | 26.7 |
| 192 | 10 | 4 | | 4.2 | 5.1 | 9.6 | 36.7 | 22.9 |
| 192 | 10 | 6 | | 4.2 | 4.2 | 7.1 | 41.4 | 23.9 |
| 192 | 10 | 4 | Base level of 64 MiB | 4.2 | 7.2 | 11.5 | 34.6 | 20.8 |

The small buffer forced a flush between the regular ones, and so doubled the compactions. A deeper level 0 saves bytes, but reclamation and reads pay more than that saves.
An interval of 10 s would save another 3% of the disk's bytes, and was rejected because it doubles the replay after a crash.

A pass reads nearly the whole index whatever has changed, because a tenth of the writes go to random users. So it now waits for half of the most recent garbage that it may keep, which is up to 2 GiB.

## Changes

- `iosched.Pacer` spreads flushes, compactions, reclamation and the leaders' searches, by their backlog and more thinly during a burst. Flush intervals are random, so replicas drift apart.
- The write buffers follow the memory. Their arena grows in chunks, their hash tables read one cache line, and a follower skips the entry cache.
- A scan for changes walks only the user's updates since its position. It used to walk all of the user's buffered keys, and to start a flush at 2,048 of them.
- A pass recycles all segments that the log will need, where it kept 2 s of writes. Tables of the index are written 512 KiB at a time, and removed gradually.
- A batch of reads asks for readahead only after a read has waited for the disk.

These were timed only together: `scripts/measure-stalls.sh --workload app --rate 100000 --duration 70s --photo-lifetime 60s`, alternately on an otherwise idle 32-core EPYC.
That is 49,000 writes/s. The first run of 6c43e0d2 was the first on that machine.

| Measure | 6c43e0d2 | With the changes |
|---|---|---|
| Cores of the storage nodes | 6.2; 5.8; 5.9 | 5.5; 5.2; 5.3 |
| Disk written by all roles, MB/s | 369 (overloaded); 392; 402 | 358; 364; 367 |
| Write p99, ms | 10,027; 461; 224 | 528; 182; 230 |
| Read p99, ms | 741; 226; 45 | 183; 49; 49 |
| Seconds with a write p99 above 50 ms | 53; 28; 21 | 22; 27; 24 |
| Slow requests whose longest stage was `sync` | 74%; 82%; 81% | 90%; 83%; 81% |
| Collections above 30 ms, in storage nodes; in gateways | 21, 2, 4; 19, 21, 15 | 3, 4, 1; 21, 16, 16 |
| Disk use at the end, GiB | 24.6; 24.8; 25.3 | 30.1; 28.0; 28.5 |

## The guess about the stalls was wrong

**CPU and disk bytes fell, and the tail did not.** Most slow requests wait for the log's sync, and most of the others for the batch behind it. They come in episodes of
6 to 19 s that recur every 27 to 40 s, at another phase in each run. The first run with the changes had them although it copied only 44 MB, so reclamation's copies are not their cause.
Between episodes its write p99 was mostly 12 to 20 ms, and 30 to 60 ms in a burst.

The period suggests that the host writes back its own cache of the virtual disk: Linux does so for pages that are 30 s old, and checks every 5 s. **That is an inference.** The control,
`go -C experiments run ./sustainedwrites` with and without `-ring 4`, shows the episodes without the product, and only in new files. It offered 500 MB/s for 60 s, three times each, alternating:

| Files | Slowest 3 s of each run, MB/s | Mean sync of 512 KiB, ms | Longest write or sync, ms | Seconds in episodes |
|---|---|---|---|---|
| New | 294; 266; 347 | 0.6 to 0.9, and 1.5 to 3.7 in an episode | 38; 50; 77 | 36; 30; 30 |
| A ring of 4 recycled segments for each log | 500; 500; 500 | 0.5 to 0.8 | 3; 5; 4 | 0 |

Each first episode began after 15 s. The ring has only 768 MiB, so this does not tell whether reuse or the small size helps; [the next experiment](device-congestion.md) found that it is the size.

On a Xeon the control showed no episode at 450 MB/s in 45 s. There, new and recycled files
took 1.6 and 1.1 ms for a sync of 512 KiB. Photos and the key archive's mirrors were not varied. A mirror takes 2 to 3% of a storage node's CPU.

## New memory and new blocks

`go -C experiments run ./segmentwrites` writes and syncs 256 KiB at a time. Medians in µs, from one run on a machine that had just started:

| Segment | Write | Sync |
|---|---|---|
| Preallocated, as in the product | 683 | 389 |
| Preallocated and extended | 688 | 423 |
| Also read once, which takes 162 ms | 41 | 391 |
| Loaded with `FADV_WILLNEED` | 107 | 434 |
| Recycled | 31 | 199 |

On memory that had been used before, the first and the third row took 69 and 60 µs, and `FADV_WILLNEED` 118, probably because it loads small pages. That is why
[an earlier trial](app-workload.md#stalls-in-040) saw no gain.

Two remedies were built and **not kept**. The first was [adopted later](device-congestion.md), and the second is in `experiments/segmentwrites/patches`. One run of 60 s had both, at 24,600 writes/s on 16 cores of a busy Xeon.

| Remedy | Result for one node |
|---|---|
| Read each new segment in the background | The kernel accounted 35 GB of writes to the process, against 4 GB without it. The likely cause is that readahead uses folios of 2 MiB, and each of 19,000 syncs dirties a whole one. Whether the device wrote more was not checked. |
| Let the allowance of 30 s of garbage build up gradually, so that segments are recycled sooner | Its log, packs and index took 1.3 GiB, against 2.1 in 6c43e0d2, but it copied 491 MB against 83, beside 3,050 MB of log. No gain in latency could be shown. |

So the first use of memory still slows the log of a machine that has just started.

## Disk bytes

The target of 1.2 bytes for each byte of notes is out of reach with this format. By calculation, the log takes 1.09 for encryption and framing, and up to 0.04 for padding. The index takes 0.10, down from 0.16.
At least a tenth of the writes create a note that stays, and each of those is copied out of its segment once.

## Not built

Recycled packs: while the data grows, few packs are freed. A cache of user states: that lookup is 1% of a storage node's CPU.
