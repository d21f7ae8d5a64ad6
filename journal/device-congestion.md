# Why the log's syncs stall, and what can yield to them

## Problem

Most slow writes of the app workload [waited for the log's sync](background-pacing.md), in episodes that recur about every 35 s. Without the product, new files showed the episodes and a
recycled ring of 768 MiB did not. That left open whether reuse or the small size helps. All runs below are single ones, on otherwise idle virtual machines with 32 EPYC cores, and on several hosts.

## Size matters, and reuse does not

`go -C experiments run ./sustainedwrites` writes and syncs three logs, 512 KiB at a time unless stated.

| Flags | Distinct blocks, GB | Offered, MB/s | First episode, s | MB/s in episodes |
|---|---|---|---|---|
| `-ring 16` | 3.2 | 500 | None in 54 s | |
| `-ring 16 -rate 900000000` | 3.2 | 900 | None in 45 s | |
| `-ring 16 -recreate`, which deletes each file | 3.2 at a time | 500 | None in 54 s, but a stall of 7 to 29 ms in every 3 s | |
| `-ring 64`, on a machine that had just started | 13 | 500 | 15 | 250 to 300 in the first pass; **370 to 450 in later passes** |
| `-ring 128 -direct` | 26 | 500 | 15 | 405 to 460 in the first pass; 370 to 485 in the second |
| `-direct` | All new | 500 | 18 | 440 to 465 |
| `-ring 128` | 26 | 1,200 | 7 | 430 to 480 |
| `-ring 128 -direct -batch 2097152` | 26 | 1,200 | 7 | 410 to 460 |
| `-ring 16`, and `-new-rate` of 150 MB/s | 3.2, and new ones | 370 | 36 | 370, with syncs of 2.3 ms in place of 0.9 |
| `-ring 16`, and `-new-rate` of 250 MB/s | 3.2, and new ones | 700 | 33 | 545 to 570 |
| `-ring 4`, and `-new-rate` of 250 MB/s | 0.8, and new ones | 700 | 29 | 515 to 615 |

**An episode starts once about 8.5 GB of distinct blocks have been written, whether they are new or reused.** The three rows with a fourth writer reached 8.6, 11 and 8 GB.
It mostly lasts 12 to 25 s at these rates, and limits the bytes, not the requests: direct writes and writes of 2 MiB change nothing. Only a block that was written a few seconds earlier stays cheap.
That fits a write cache of about 8 GB in the host, which is an inference. The earlier guess of a timer of 30 s was wrong: at 1,200 MB/s the first episode came after 7 s.

So recycling packs, index tables and chunk files would gain nothing, and was not built. The product, which also sends 4,000 small requests a second, got 330 to 390 MB/s in episodes, with stalls of 50 to 90 ms.

The run on a machine that had just started shows a second cause. Writing 512 KiB to new page cache took 2.1 ms instead of 0.1, which alone limits a log to 250 MB/s.

## What was changed

| Change | Its own effect |
|---|---|
| A busy log loads each new segment into the page cache in the background | On a machine that had just started, a write with its sync took 1.8 to 2.6 ms between episodes at 50,000 writes/s. Without it, it took 3.2 to 6.7 ms at 60,000; on used memory the two rates take 1.0 to 1.2 and 1.3 to 2.6 ms. The device's bytes did not rise: 383 against 388 MB/s. |
| Reclamation and compactions of the index stop while the log's syncs are slow, and in bursts | They wrote nothing in most 200 ms of an episode. **The p99 at 50,000 writes/s did not improve**: 150 and 234 ms on new machines, against 185 on a used one without it. |
| Chunks are written 256 KiB at a time, with pauses while the log is slow | Not timed by itself |
| Flushes of the index wait before each step while the log is slow | Not timed by itself. Before, each flush took 30 to 60 MB/s of an episode for about a second. |

[The table](time-on-one-machine.md) has them together. The first of them had been rejected, because the kernel accounts each 2 MiB folio that an append touches as written. The device receives only the changed blocks,
but `/proc/PID/io` overstates the writes. That was checked on ext4 with Linux 7.3 only, so a log below 16 MiB/s, whose appends are small, is not preloaded.

## A small ring lost

`experiments/sustainedwrites/small-ring.patch` copies the live values out of every retired segment at once, so that the log overwrites blocks that the host may still cache.

| Writes/s | Variant | Copied; disk, MB/s | Disk use, GiB | Seconds above 50 ms | Write p99, ms |
|---|---|---|---|---|---|
| 60,000 | Unchanged, new machine | 0; 408 | 29 | 36 of 48 | 1,745 |
| | Small ring | 81; 515 | 24 | 60 of 72 | 758 |
| 50,000 | Unchanged | 13; 388 | 33 | 25 of 96 | 185 |
| | Small ring, with the first three changes | 106; 471 | 23 | 21 of 96 | 137 |

It writes a fifth more on every disk, takes half a core more, and misses the limit too. Its ring still holds about 10 s of writes, since a segment waits for a flush and then for a pass. A ring of 4 s would hit the
host's cache, but by estimate half of the values are still live at that age, and their copies would fill the episode's bandwidth instead. The unchanged runs are too short for their copying to reach its lasting rate, which is
at least 19% of the log: a tenth of the writes create a note, and a tenth go to users who do not return.

## Not built

| Idea | Why not |
|---|---|
| Let the third replica lag during an episode, which saves a third of the log's bytes | By calculation it would reach about 60,000 writes/s. It would leave up to 25 s of acknowledged writes on two disks for a third of the time, and helps only because three replicas share one disk here. |
| Pooled frames, and one worker pass for each round | In a storage node's profile at 27,000 writes/s, allocating frames was 2.9% and the scheduler 6.5%. All storage nodes take 5 of the 22 busy cores, and the disk is the limit. |
| Fewer bytes in the log | It holds 1,847 bytes for a mean note of 1,688. |
| Pacing the key database | It is paced already, and the five key logs write 7 MB/s. |

## Only what the log leaves (0.7.0)

A trace of the device's requests showed that chunks did not yield when it mattered. Their queue reached 24 MiB within seconds of an episode, which ended their pauses, and three volumes then had up to 4 MiB in flight on each node.
Now the steps of a device run one at a time while its log is slow, and chunks and flushes wait the longer, the slower the syncs are (package `iosched`). Each node infers that from its own log.

The runs are on 32 EPYC cores, with the host's own episodes. Those differ between runs, so **only the first two rows of each table alternated**, and no row has three pairs. The changes were not timed singly.

| `app-many-photos`, 29,000 writes/s for 48 s | Write p99, ms | Notes refused | Mean sync in an episode, ms | Photos failed, of 2,400 | Photo median, ms |
|---|---|---|---|---|---|
| Before | Over 1% refused, twice | 113,767; 31,579 | 48 to 87 | 18; 0 | 307; 68 |
| Chunks stop yielding after 5 s | 434; 1,122 | 0; 9,282 | 12 to 15, then up to 46 | 29; 43 | 78; 148 |
| **They always yield, and a queue of 5 s refuses more (kept)** | 73; 60; over 1% refused | 17; 0; 20,194 | 10 to 14; once 35 | 442; 33; 261 | 4,555; 79; 1,868 |

**Photos pay for it.** In an episode they get 160 to 240 of the 280 MB/s that they offer, wait for 5 to 14 s, and up to 18% time out or are refused. They never stopped: the least was 74 MB/s, when the whole device took 252.
Ending the yielding after 5 s raised the device's rate by a tenth and ruined the notes. A first attempt, with pauses of up to three times each step, collapsed in the same way at its limit of 4 s.
After an episode more chunk bytes are written than were missing. Volumes that are sealed with a queue are the suspected cause; that was not traced.

| App workload | Writes/s; seconds | Write p99, ms | Writes above 50 ms | Refused | Photo p99, ms |
|---|---|---|---|---|---|
| Before | 40,200; 160 | 80 | 2.0% | 0 | 506 |
| After | 40,200; 160 | 34 | 0.2% | 0 | 905 |
| After | 31,400; 220 | 28 | 0.3% | 0 | 440 |
| The first attempt | 40,200; 300 | 1,942 | 3.0% | 71,993 | 1,303 |
| After, with a slow flush of the key database | 40,200; 170 | 199 | 2.1% | 11,568, in the first 8 s | 1,020 |
| The same | 45,200; 130 | 90 | 1.9% | 0 | 934 |

A deferred flush lengthens the replay after a crash, up to a full write buffer. The bases of the archive's mirrors, which took 50 MB/s for 15 s, now yield too; no run isolated that. Backups and the repository's base are unchanged.

| Not kept | Result |
|---|---|
| The key database's flush at 8 MiB/s instead of 64 (`experiments/diskbytes/slow-key-flush.patch`, also in the last row of the photos) | All five members flush together. Their share of the saturated time rose from 20 to 47 MB/s, because the flush overlaps more bursts. |
| Sign-ups share an archive file every 40 ms instead of 10 | Archive files fell by half and metadata writes by a third, but the bytes by only 1%, and the median sign-up took 36 ms instead of 15. |

### What stands in the way

- **Bursts in episodes.** A saturated device took 260 to 360 MB/s, with stalls of 20 to 90 ms. A burst at 40,200 writes/s needs 330 for the logs alone, and about 25 more cannot wait. By that count the limit is 28,000 to 40,000 writes/s.
- **Refusals.** In the first attempt's run, the device took only 70 to 96 MB/s for 3 s, of which the logs had 33 to 79, and requests took up to 264 ms. Gateways refuse writes in such an overload. No pacing helps there. The refusals of 0.6.0 fit that.
- **The host's CPU.** While it took 4 to 5 cores, reads and writes alike took 1.3 to 10 s, and one such run refused 47,480 writes.
- **Ten times the photos** offer 460 MB/s, and episodes last 16 s or more. Either photos or notes must then be refused.
