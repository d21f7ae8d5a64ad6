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
