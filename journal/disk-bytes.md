# Every byte that reaches the disk in ten minutes

## Problem

The disk [limits the main job](time-on-one-machine.md). The target is 1.2 bytes written for each byte of notes and replica. Runs of 60 s end before reclamation and the index reach their lasting cost.

## Method

No machine was free for ten minutes at the full rate, so the last column is an estimate from three sources:

- The app workload ran for 600 s at a fifth of its users, sessions, rates and disk space, on a loop device of its own with ext4 and no journal, like the benchmark machine's. The device's counter gives the total,
  the nodes' metrics give logs and copies, and the growth of each file, sampled every 250 ms, gives the rest.
- The costs of keys and photos come from 30 s with a million users, the full erasure wave and few notes.
- The index comes from `BenchmarkAppWorkload` with `-benchtime 600x`, set to 41,700 writes/s.

## Result

| MB/s, all nodes | Measured at 8,280 writes/s, minutes 2 to 10 | Estimated for 41,700 writes/s | For each byte of notes and replica |
|---|---|---|---|
| Notes, three times | 41.9 | 211 | 1 |
| Encryption, names and framing in the log | 4.0 | 20 | 0.09 |
| More padding and framing in short rounds, at 3,450 syncs/s | 9.5 | 0 | |
| Reclamation's copies | 9.0 | 45 | 0.21 |
| Flushes of the index | in the next row | 10 | 0.05 |
| Compactions of the index | 10.3 | 33 before, **26** now | 0.16 before, **0.13** now |
| The rest: by the count of requests, mostly an inode block with each sync | 9.9 | 4 | 0.02 |
| **Notes in all** | 84.6 | 323 before, **316** now | 1.53 before, **1.50** now |
| Photos | 5.0 | 26 | |
| Key logs; key databases; key archive with its mirrors | 2.6; 0.8; 1.2 | 7; 4; 4 | |
| **The device** | 94.2 | 364 before, **357** now | |

The ten-minute runs of 0.4.0 agree with that estimate: their 342 MB/s at 39,300 writes/s would be 363.

Continuous backup is off in the benchmark. Every 15 s, in two minutes at a tenth of the scale, it wrote 0.31 bytes for each byte of notes, and each photo once. That would be about 30 MB/s if the repository shared the disk.

Two things begin only after the first minute. Copies start once 30 s of garbage have accumulated, and then stay at 16 to 24% of the log. Compactions of the index grow for eight minutes.

## The base level of the index

Keys are random, so each compaction of level 0 rewrites the whole level below it, about every 20 s, at any rate of writes. That level grew to its limit of 256 MiB. The table has the compactions of one node, in MB/s over ten minutes
and over the last two. These runs had an eighth of the users, rates and sizes. Two at full size gave 11.1; 14.1 and 8.8; 9.6 for the first two cells of the middle column.

| Base level, MiB | 8,000 writes/s | 41,700 | 80,000 |
|---|---|---|---|
| 256 (before) | 9.0; 10.0 | 11.3; 14.4 | 15.4; 19.3 |
| **128 (kept)** | 6.0; 6.1 | 9.1; 10.1 | 14.3; 17.7 |
| 64 | 3.5; 4.0 | 9.1; 11.2 | 14.5; 17.0 |
| 128, with five flushes for each compaction | | 7.6; 8.9 | |
| 128, with a flush every 10 s | | 5.3; 6.7 | |

Reads, scans and reclamation took the same time with 128 MiB, within the noise. 64 MiB is better at low rates, but gives a large index another level more often, which costs a cold listing a disk read. That cost was not measured.
The last two rows would save 1% and 4% of the device's bytes, and lose for [the earlier reasons](background-pacing.md).

## What gained nothing

The guess was that choosing the sparsest files lets garbage pile up in packs, so that segments are copied ever younger. A model ran the real policy on the workload's notes for 600 s, and refuted that.

| Policy | Copied, as a fraction of the log | Peak size of a node's files, GB |
|---|---|---|
| The sparsest first (kept) | 0.17 | 9.4 |
| Garbage per live byte, times the square root of the age; times the age | 0.19; 0.22 | 9.4 |
| Cost-benefit, as in LFS | 0.32 | 9.4 |
| 60 s of recent garbage, within an eighth of the free space | 0.14 | 11.6 |
| 120 s, within a quarter | 0.12 | 14.1 |

Keeping more garbage mostly postpones the first copy. It would save 2 to 3% of the device's bytes for a quarter to a half more space.

## What stands in the way

**The target of 1.2 is missed, at 1.5.** The log and one copy of each value that outlives its segment take 1.30 without any index. Only a format that never moves a lasting value could reach the target.
Copies and compactions already pause while the disk is slow, so fewer of them make [its episodes](device-congestion.md) a little rarer, and do not raise the rate that an episode admits.

## Measured at the full rate (0.7.0)

`experiments/diskbytes` attributes each request of the device to a kind of file. These are seconds 150 to 300 of one run at 40,200 writes/s, whose notes are 203 MB/s with their replicas.

| Process | Files | MB/s | Requests/s | For each byte of notes and replica |
|---|---|---|---|---|
| Storage | Log | 222.4 | 685 | 1.10 |
| | Reclamation's packs (about 41) and flushes of the index | 47.2 | 93 | 0.23 |
| | Compactions of the index | 20.3 | 39 | 0.10 |
| | Mirrors of the key archive; 4.0 without their one base | 10.7 | 219 | 0.05 |
| Key | Logs | 7.5 | 571 | 0.04 |
| | Databases and seal stores | 4.2 | 45 | 0.02 |
| | Archive; 1.3 without its one base | 3.5 | 71 | 0.02 |
| All | Inodes, directories and bitmaps | 13.0 | 3,087 | 0.06 |
| | **Sum** | **328.8** | | **1.62** |
| Storage | Photos | 26.0 | 125 | |

The device also got 1,515 flushes a second, 36 MB/s of reads, mostly of photos, and discards of 106 MB/s.

**No share was removed.** The key service's 0.13 depends on the erasures and sign-ups, not on the notes. The metadata is an inode block for each sync of a log and several blocks for each archive file, and
[fewer files saved 1%](device-congestion.md#only-what-the-log-leaves-070). The packs and compactions have only the trade-offs above, and write nearly nothing while the device is saturated.
