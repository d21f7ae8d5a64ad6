# Deepening the key tree online

A removal rewraps its whole leaf, and the tree had 2^22 leaves for good. At the occupancy of 400 million users, five members issued 2,707 receipts/s.

## Compaction first

The main risk was Pebble. `BenchmarkPurgeCompaction` writes the records of 7,000 removals/s, without cryptography. One run each:

| Database | Removals | Flushed, compacted per removal | Most sublevels | Size, peak |
|---|---|---|---|---|
| 50 million users, 12 per leaf, real options, on disk | 1.5 million | 2.1 KB, 1.7 KB | 25 | 5.3 GB, 8.7 GB |
| 25 million, 24 per leaf, with buffers, tables and base level at 1/16, in memory | 1.56 million | 3.6 KB, 18.6 KB | 27 | 2.5 GB, 3.4 GB |

The first run is too short for a steady state. The second models a purge of 25 million of 400 million: it kept up, at 155 MB/s. A true database of 50 GB was not measured.

## Design

| Option | Verdict |
|---|---|
| A second tree | Unsafe: a removal rotates the new path while the old one still opens the user |
| Split leaves without a rotation | Safe for erasure, but two attempts at one range have the same root and shape, so `Check` could accept an update built on the one that failed |
| **Split leaves in an epoch** | The root's version determines the shape, and every existing rule for epochs applies |

In breadth-first order the interior nodes stay a prefix, so a half-deepened tree needs only one number. What the first design had missed:

- `audit` tried only the leaf level of each shape. It now tries every level from that of genesis, even if no root record of that shape survives.
- Updates in flight have different shapes, so builders select their predecessors' users by subject range, not by leaf.
- At about 3 MB/s, a member's retained log lasts under 3 minutes, and 40 s without the repository would leave a gap in the archive. So the pace falls tenfold for a lagging member, and stops for the archive.
- A member lags for a moment after many commits. Sleeping the long interval then slowed the simulated deepening eightfold; the mutation test showed it, because a test of the archive's limit passed without the limit.
- The cache of wrapped keys ended at 45 million users by default.

The threshold is 6 users per new leaf, so both fan-outs reach 2^24 leaves at 101 million users. A threshold of 24 per old leaf would have deepened every cluster of fan-out 16 at 25 million.

## Measurements

`experiments/treedeepening/build.sh` gives true paths and leaves with 1/256 of the users. 16 cores of a machine at load averages of 30 to 100, one shared disk, 20,000 writes/s of 256 B, 7,000 erasures/s offered for 30 s:

| Users per leaf | Receipts/s | Receipt p99 | Sign-up p99 | CPU of a follower per erasure |
|---|---|---|---|---|
| 95 | 2,707 | 59 s | 208 ms | 335 µs |
| 24 | 5,810; 6,370; 5,810 | 7.2; 4.6; 7.2 s | 188; 203; 204 ms | 120 to 155 µs |

**The target of 7,000/s was missed there,** and a [quiet machine later reached 9,000/s](key-service-speed.md#third-pass-tuning). In a trace at a load average of 130, the removal pacer was idle. The sequencer took 15 ms to build each epoch of 122 removals,
70% of its time, and a commit took 55 ms. A minimum of four epochs in flight gave 6,000/s instead of 5,533, and worse sign-ups. By profile, building takes 38% of the sequencer's
goroutine and applying 43% of its own, so waits for cores and syncs make up the rest.

During a deepening at the occupancy of 100 million, beside 556 erasures/s, in alternating runs:

| | Without | During |
|---|---|---|
| Sign-up p50, ms | 15.9; 14.1; 17.5 | 17.0; 16.1; 20.5 |
| Sign-up p99, ms | 44; 27; 38 | 34; 48; 44 |
| Write p50, ms | 4.6; 3.7; 5.8 | 5.8; 4.4; 8.4 |
| Write p99, ms | 34; 10; 38 | 17; 27; 31 |

The cache's chains have 48 entries at 400 million users. Starting each search at the last stored entry cut the rewrite of a leaf from 13.1 to 8.4 µs (`BenchmarkRewriteCachedLeaf`), with no visible change in the
rate above. More buckets would cost every small cluster memory; they are the next step toward a billion users.
