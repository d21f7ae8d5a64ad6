# Reclaiming overwritten values

## Problem

Values live in log segments, so garbage must be found and the rest copied, at the
full write rate and within twice the live bytes.

## Design

The usual method looks up the old pointer on each overwrite, and each value again
when it is moved. At 14 µs per lookup, one lookup per write costs six cores at 150,000
writes/s on three replicas (calculated; not built). Instead:

- Liveness comes from scanning the index once the data has grown by a fraction of the
  live bytes: 1.6 µs per write and replica in a profile at 86,000 writes/s.
- A moved value keeps its address, and its pack has a table from address to offset.
  Nothing in the index changes, so no write can race a move. Copying took 1.0 µs per
  write. A read from a pack costs one more small read.

## When to compact

The first policy allowed garbage of 60% of the live bytes and compacted every file
below 25% utilization. At 86,000 writes/s a node wrote 100 MB/s of log, 29 MB/s of
packs and 14 MB/s of index, and read 101 MB/s: every segment was read back.

Waiting longer (70%, plus three seconds of writes, and the 25% rule only when idle)
lets more of a segment die first. `experiments/pebblevalues`, three alternating runs:

| Policy | Written per write | Read per write | On disk for 1.4 GB live |
|---|---|---|---|
| First | 1,623 to 1,630 B | 988 to 993 B | 2.4 to 2.5 GB |
| Waiting longer | 1,396 to 1,406 B | 629 to 679 B | 2.8 to 3.0 GB |

Under pure overwrites of 237 MiB at 187 MB/s per node, disk use stayed between 1,306
and 1,451 MiB for the last 26 s of a 32 s run.

Checkpoints were first written once per 64 MiB segment, and index compaction took 11%
of a node's CPU. They are now at least 1.5 s apart; that change was not timed by
itself. It briefly introduced a bug, found by reading: Raft retires a replica's log
without a flush when it accepts a snapshot, so a pass that skipped its checkpoint
could free values that only the write buffer pointed to.

## What the disk rewards

Three threads wrote 512 KiB with `fdatasync`, beside three readers (`O_DIRECT`):

| Readers | Write MB/s | Write p50 | Read MB/s |
|---|---|---|---|
| None | 1,227 to 1,253 | 1.1 ms | |
| 1 MiB | 211 | 6.5 ms | 1,614 |
| 32 KiB | 990 | 1.2 ms | 217 |

The device serves requests in sequence at about 50 µs each, and back-to-back reads
crowd out writes. Two ideas were dropped on that evidence:

- Reading only the live ranges of a segment: a request costs as much as 100 KiB, and
  the gaps average 8 KiB.
- Compacting from memory: the segments worth compacting are tens of seconds old.

Compaction is paced by the log's growth instead of running in bursts. Exports read
values in key order, which is random on disk, so they load the 64 KiB around each
value into the page cache: `BenchmarkNoteExport` went from 59,000 records/s with 16
readers to 114,000 with 2 (one run each, loaded machine).

Passes on a quiet node were first spaced at 100 times the last scan's duration. That
duration included a checkpoint's syncs, so one stall could postpone reclamation by
minutes. The spacing now follows the entry count.

## Throughput under `disk-overload`

32 KiB writes peaked at 10,300/s and gave 6,700/s at twice that rate. Overload was the
wrong suspect, probably; the old version was not rerun with a warm-up. The peak was measured in a cluster's first seconds, before reclamation,
and the second run paid for both. Reclamation also fell behind: in a closed loop it read
30 MB/s per node beside 580 MB/s of log, and a node held 5.0 GiB after 15 s.

- A pass kept the pace of the growth before it, which for the first was near zero. The
  pace now follows the log during the pass.
- On a saturated disk each read waits for a log write. Compaction now starts up to 16
  reads together while it is behind, and they bypass the page cache.

With both, a node held 3.9 GiB after 21 s, at 13,100 writes/s in place of 16,700 (one run
each, not timed separately). With a peak measured after 10 s, the scenario gave 13,474/s
and then 14,102/s at twice the rate; a later run gave 16,722 and 15,867/s.

## Disk use against copying

`disk-use`: 1.02 GB of plaintext, overwritten at 105,000/s. One run each.

| Garbage allowed; growth per pass | Node, MiB | Of which packs; index | Read by three nodes, MB/s |
|---|---|---|---|
| 70% plus 384 MiB; a fifth | 3,290 to 3,380 | 140 to 250; 80 to 120 | About 370 |
| 35% plus 384 MiB; a quarter | 2,620 to 2,830 | 490 to 620; 65 to 160 | 400, over a run whose start needs none |
| The larger of 35% and 384 MiB; a quarter | 2,240 to 2,320 | 660 to 715; 80 to 160 | About 650 |

The first grew by 1.9 times the stored bytes plus the index, which is more than twice the
plaintext of 1 KiB records. The others grow by 1.6 times. The last kept the disk 90% busy,
so the second was chosen. Its bounded part is about 1 GiB: 384 MiB of recent garbage, 0 to
6 recycled segments of 64 MiB, and 5 to 7 (calculated) that Raft still needs. A run
with all changes below levelled off at 2,690 to 2,750 MiB, with a write p99 of 15 ms.

## Cost and tail

- Copying was the suspect for the CPU, but was 3.5% of a storage node. The two index scans
  of a pass were 11.5% and 8.1%. The first now also lists the payloads, up to 4 million
  records, which removes the second.
- Reads of 384 KiB in place of 128 left the disk as busy as before, about 70% at 110,000
  writes/s (one run, busy machine). Not adopted.
- The pace counted copied bytes, so the sparsest files were read in a burst. It now counts
  freed bytes, and spreads them over the time until the next pass.
- A deletion costs about 0.3 ms of discard per MiB. Seconds in which packs or segments were
  deleted had a write p99 of 17 to 24 ms at 105,000/s, and the others 12 to 16 ms.
- **Sizing the pool of recycled segments by the last pass's growth was a mistake:** each dip
  in the load deleted several segments on all nodes at once. A second machine showed seconds
  with a p99 over 100 ms in that version, although gateway pauses may have caused them. The
  pool now has a floor of 384 MiB unless the log is idle, files are truncated 2 MiB at a time,
  and Pebble paces its deletions. A floor of 1 GiB held `disk-use` at its peak of 3,130 MiB.

With that higher floor, the last three changes together took `no-wave` from a p99 of 18.0 to 14.7 ms, and its worst
second from 24 to 17 ms; `wave` went from 16.6 to 16.1 ms. In `closed-loop` the worst second
rose from 23 to 68 ms, beside an index compaction. These are single runs.
