# Mixed traffic on one machine

## Problem

Version 0.2.0 held 125,000 identical writes per second for a minute, but only 23,000 writes/s of mixed traffic. Its storage nodes read 170 to 280 MB/s
although the data fitted in memory, and a mixed request cost 340 µs of CPU against 110 for a write or a read alone.

## Roofline

The target of 60,000 writes/s is 125,000 requests/s, and 187,500 during a burst. Notes average 1.7 KiB.

| Resource | Cost | Limit |
|---|---|---|
| CPU of 0.2.0 at 90,000 requests/s | 11 cores in gateways, 6.5 in storage nodes, 2 in key nodes and 4.7 in the generator: 270 µs per request | 119,000 requests/s, so bursts fit up to 79,000 |
| Disk | 411 MB/s written at 49,000 writes/s, photos included | 60,000 writes/s on a disk that has slowed to 0.5 GB/s |

A mixed request is dear because batches are small. Writes, reads and scans each have a pipeline per partition, so at a given rate each batch
holds a fraction of what it holds under one kind of request, and every batch pays for its own system calls and Raft messages.

## Options

Single runs of 25 s at 100,000 requests/s. The host's noise exceeded several of the differences, so only the disk reads and the CPU figures are firm.

| Change | Write p99 | Disk reads | Storage CPU |
|---|---|---|---|
| Log and packs through the page cache | Overloaded (busy host) | 10 MB/s | |
| Writes and scans sent at the same moments as reads | 253 ms | 230 MB/s | |
| Both | 27 ms | | 6.6 cores |
| Also: scans for recent changes answered from the write buffers; a checkpoint every 5 s; stacks grown once | 37 ms | | 6.4 cores |
| Also: no payload cache, since the page cache now holds the same bytes | 278 ms (busy host) | | 5.9 cores |
| Also: 6 partitions in place of 12. Not kept | | | 5.8 cores |

The changes of the fourth row were not timed apart. Stack growth was 5% of a profile.

The listing index held a pointer-rich B-tree for each of about 20,000 active users. A gateway's collections then marked for 100 to 227 ms, which
is the whole latency budget. Its entries now lie in byte slices without pointers. The saving of a third of the memory per entry, which the commit
message gives, is computed and not measured.

## Result

Ten minutes of 0.3.0 held 61,370 writes/s on a Xeon (2a3f0d7, one run), and 36,800 on the EPYC on which the figures above were taken (ec60eae, three runs).
The EPYC needed 320 µs of CPU per request at that rate, and the Xeon 170. The EPYC's disk use was still rising by up to 1 GiB a minute at 27 GiB.

## Failures and wrong guesses

- [Direct I/O](direct-io.md) was chosen for a write-only workload. With reads and reclamation it makes the disk serve what memory already holds.
  The page cache has a price: after a failed sync it may hold bytes that the disk lacks, so replay and scrubs drop it first.
- Fewer partitions were expected to make batches much larger. They saved a tenth of a core.
- A run of 35 s held 61,159 writes/s at a p99 of 45 ms on the Xeon. On the EPYC, 150 s at 48,970 writes/s had a p99 of 215 ms and
  11,751 refusals: the bursts exceed the CPU.
- One sweep of rates was discarded, because other guests took half of the host.
- About 6.5 cores stay idle at saturation. The cause is not known.

## Not built

Live bytes per segment, separate segments for often-overwritten values, and summaries stored together. The page cache removed the reads that
they were meant to remove, but only while the data fits in memory.

## Stalls in 0.4.0

Three ten-minute runs of bc2e529 had a write p99 of 128, 120 and 62 ms, at 80,000, 70,000 and 60,000 requests/s. Of their 600 seconds, 101, 72 and 47 had a write p99
above it. Some stalls hit only writes, as a slow disk would. About 20 in each run also held reads for over 100 ms, whatever the rate.

The first suspect was the gateways' [larger heap](heap-headroom.md#a-headroom-of-8-gib), wrongly. Runs of 130 s at 80,000 requests/s, in turn on one machine:

| Build | Seconds after the start with a write p99 above 50 ms | Long collections in gateways |
|---|---|---|
| 0.3.0 | None | None |
| bc2e529 | 83, 89, 135 | 39, 49, 67, 76, 95, 103, 123, 130 |
| The same with the heap of 0.3.0 | 74, 78, 135 | 75, 76 |

The next suspect was background work on the storage nodes, since reclamation and the index changed in this release. Nearly all
earlier runs of this release's changes had lasted under a minute, which is before the stalls begin.

Other findings, from single runs at 125,000 requests/s:

- Pinning each role to its own cores left 7.6 idle and gained nothing.
- On a fresh virtual machine a log write took 1 to 15 ms before its sync, against 0.1 ms once that memory had been used. Reading each new segment into the page cache
  beforehand was tried only on used memory, where it changed nothing.

## One cause of the stalls

A temporary build logged the phases of reclamation, flushes over 400 ms, collections over 50 ms (estimated from their CPU time), and a probe's wait for the partitions' locks.
Single runs with 200,000 users at 75,000 requests/s, except the first at 40,000. Rows of one machine are in the order in which they ran.

| Machine | Build | Length | Long collections in storage nodes, ms | Write p99, max, ms | Read p99, max, ms |
|---|---|---|---|---|---|
| 1, shared | b7368c9 | 95 s | 83 | 51, 226 | 42, 189 |
| 2, busy host | b7368c9 | 105 s | 116, 166 | 116, 457 | 97, 442 |
| 2, busy host | `make`, and packs written at 87 MB/s at most. Not kept | 105 s | None | 229, 475 | 202, 467 |
| 3 | `make`. Kept | 95 s | None | 93, 217 | 15, 67 |
| 3 | b7368c9 | 95 s | 246 | 57, 410 | 19, 406 |

Compaction stages a pack's payloads, 64 MiB or more, in a buffer that it allocated with `slices.Grow`. Each of the four long collections coincided with that call
(81, 123, 165 and 258 ms) and with a wait for a partition's lock (81, 116, 165 and 235 ms). `slices.Grow` clears memory without preemption, and `make` in preemptible chunks.
The inferred mechanism is that the allocation starts a collection, which cannot finish until the clearing has, and goroutines that allocate meanwhile block with their locks held.
With `make` the allocation took at most 48 ms.

The fix did not improve the write p99, and no ten-minute run has been made with it. What remains:

- The first guess, that compaction needs its former pacer, found no support. A compaction lasts under 2 s, and most caused no stall.
- Stalls of writes alone came in both builds, also before the first compaction. The disk is suspected, but its latency was not recorded.
- On the busy host most stalls coincided with collections in gateways, of 60 to 220 ms.
- On machine 3 one photo read of the kept build failed with `unexpected EOF`, and the longest took 10 s. It was not investigated.

## Stalls of writes alone

This time the disk's counters and the kernel stacks of one storage node were sampled 25 times a second, during 120 s at 80,000 requests/s. In most of the seconds with a write p99 above 100 ms,
a disk write took 1 to 5 ms instead of 0.2, and the disk completed as few as 300 flushes instead of 2,200. The longest episodes were 20 s apart and were followed by deletions at Pebble's rate, which
identifies them as compactions of the index. The disk's own speed varies too: the same compaction wrote 630 MB in one second without any effect, and saturated the disk at 430 MB/s earlier.

The scheduler should have left the device idle half of the time. But a step of a background write returned as soon as its writeback had *started*, so the pause overlapped
the write, and the measured duration was only what remained of it. A step now waits for its own writeback, and compactions of the index pause three times as long.

| 80 s at 90,000 requests/s with 300,000 users, alternately | Write p99, ms | Read p99, ms | Time that the cores waited for the host, s |
|---|---|---|---|
| 0265b17 | 1,303; 729; 22 | 1,081; 381; 16 | 158; 312; 28 |
| With both changes | 45; 38; 33 | 34; 30; 24 | 150; 159; 18 |

This does not prove a gain: the ranges overlap, the old code was faster on a quiet host, and its bad runs also stalled reads, which points at the host. The changes were kept because
the worst run improved and the pause now does what the scheduler documents. They were not timed apart.

The guess that only 0.4.0 stalls was too strong. Straight after the sampled run, 0.3.0 had a write p99 of 137 ms on the same machine, mostly from an episode that also held reads,
and with three seconds of 95 to 147 ms for writes alone. Other jobs shared the machine during both runs.

The `unexpected EOF` above was probably a download that its user's erasure had ended, which the generator miscounted. Under a fast wave it reported ten of them, and none once corrected.

[Three ten-minute runs](../docs/performance.md#the-app-workload) with these changes met 50 ms. One run of the standard workload at 150,000 writes/s was overloaded, however.
Other jobs shared its machine, and it was not repeated, so it is open whether the slower flushes and compactions caused that.
