# The cost and rate of removals

## Problem

Among 40 million users the key service removed 3,800 users/s when idle and 1,500/s under load, against a target of 3,333
([large-run.md](large-run.md)). On one machine, a wave of 6,667/s made the five key nodes use 7.3 cores.

Unless a row says otherwise, local figures are single runs on a shared 32-core machine with a load average of 20 to 200,
and the builds also differ by changes to other components. Trust CPU time more than latency.

## Result

| 2 million users, 50,000 writes/s, 6,667 erasures/s, 15 s | Before | After, two runs |
|---|---|---|
| Cores of five key nodes | 6.7 | 4.4; 4.5 |
| Cores of a follower, by profile | 0.84 | 0.39; 0.43 |
| Cores of the leader, by profile | 2.9 | 2.3; 2.2 |
| Disk writes of a follower, MB/s | 33 | 16; 16 |
| Disk writes of the leader with the key archive, MB/s | 67 | 69; 55 |
| Receipt p99 | 2.5 s | 0.9 s; 0.9 s |

The aim was a third of the CPU and disk bytes, and **it was missed**. The disk rows are windows of 10 s, which may or may not
contain a compaction or an archive base.

With 3 million users, 105,000 writes/s and 6,667 erasures/s for 25 s, write p99 was 46 ms (108 ms in the earlier report) and receipt p99
1.0 s. That leaves no slack: 7 of the 25 seconds exceeded 50 ms. The key nodes used 5.8 cores, and wrote about 190 of the disk's 730 MB/s.

One run with 40 million users, five 8-core key nodes, 30 storage machines and 200,000 writes/s had a write p99 of 66 ms both before
and during a wave of 3,600/s, and a receipt p99 of 1.0 s. Applying took 24% of one core, which extrapolates to about 14,000/s.
Creation took 285 s, and a key node at most 5.1 GiB. That run preceded the library B-tree and the last two fixes below.

## Tree shape

A removal rewraps the other users of its leaf, and every child of each node on its path that the batch does not share.

| Fan-out, depth | Users and nodes rewrapped at 40 million | Log bytes, calculated | Nodes in memory, plus the leader's keys |
|---|---|---|---|
| 16, 5, batches of 640 | 38 and 36 | 5,800 | 68 + 54 MB |
| 8, 7, batches of 256 | 19 and 33 | 3,850 | 144 + 115 MB |
| **4, 11, batches of 200** | 9.5 and 28 | 2,730 | 336 + 270 MB |

The leader sends each byte four times, so bytes decided. The nodes moved to a table outside the Go heap, which loads 128 pages with
one scan. A tree takes its shape from its genesis, and the audit from the records that it finds.

The price is paid while the tree is sparse: the first 2 million creations ran at 87,000/s, against 107,000/s. A removal also sets up
ciphers for 8 nodes instead of 3, and a first lookup in a leaf unwraps more nodes.

**Not built:** omitting subjects and nonces from a rotation, since replicas know them. It would save about a third of the bytes,
but the audit could no longer unwrap a lone uncommitted entry, which an adversary still could.

The build now checks each wrapping as it makes it, and descends with the key that it unwraps from the new entry. That replaced a second
pass over the update and one of three cipher set-ups per node. It was not timed by itself.

## Pipelining

`go test -run xx -bench RemoveOverSlowNetwork -benchtime 30000x ./internal/keyservice`: five members in one process, a round trip
of 30 ms, no bandwidth limit and only 60,000 users. Alternated three times:

| Version | Removals/s |
|---|---|
| Before: serial epochs of 4 MiB | 13,019; 11,994; 12,332 |
| All other changes, serial epochs of 3 MiB | 14,610; 13,951; 14,256 |
| **Up to 6 epochs of 512 KiB** | 16,365; 15,871; 15,472 |

I expected a factor of two, and it gains 11% here, with the same bytes in flight. It stays because its entries are a sixth of the
size, and heartbeats, requests and seal rounds wait behind an entry. Small epochs share fewer nodes, which costs about 15% more bytes (calculated).

An epoch reads the pages and leaves that its predecessors rewrote from those updates. Seal keys still come only from the applied
state, and the tree descends from that state, so the argument of [seal-rounds.md](seal-rounds.md) holds for any committed prefix. The parent
epoch and the base root make the successors of a rejected epoch stale. The simulation reaches four epochs in flight, and the Spin model has two.

**Failure.** The first version held the tree's read lock during a build, so building and applying excluded each other. On a
starved machine it issued only 4,100 receipts/s. The build now locks for each page.

## Pebble's memtable

I suspected compactions. They and flushes were 13% of a follower's CPU; the memtable's skiplist and point reads were 32%.
With the deeper tree, skiplist insertion alone became half of the apply time.

`go test -run xx -bench WritePages -benchtime 100000x ./internal/keyservice/database`, alternated three times:

| Buffer | µs per removal |
|---|---|
| Pebble's memtable | 12.9; 14.2; 13.7 |
| A hand-written B-tree of two levels (commit 336e2c4) | 5.2; 4.3; 4.4 |
| **`tidwall/btree`, flushed with `Ingest`** | 6.5; 6.6; 7.8 |

The library keeps most of the gain. The buffer also answers the reads of a recent erasure's records. A separate hash cache did that
first, and cost a follower about as much CPU as it saved. Apply no longer reads the tombstone of a user who has a key.

When the crash test kept a random half of the unsynced data, Pebble's `Open` failed on a manifest marker that had survived without its
manifest. [key-path-review.md](key-path-review.md) has the cause and the fix.

Two problems appeared only with 40 million users:

- **One table per flush.** Each spanned all keys, so compactions ran one at a time and rewrote the whole next level. After 3.4 GB
  of random flushes, level 0 had 43 sublevels and was growing. With ten key ranges per flush it stayed between 6 and 17.
- **Creations after a wave** fell from 140,000/s to between 5,000 and 20,000/s, because each searched every sublevel for a tombstone, twice.
  A Bloom filter in memory now answers that. It was not timed at that size.

## Smoothing disk writes

Tables are written at 64 MiB/s unless flushes or compactions are behind, an archive base that nothing waits for at 32 MiB/s, and the seal
store uses `fdatasync`. None was timed by itself: the machine's noise exceeded any effect.

At 556/s the wave adds about 0.5 cores to the five key nodes. In one run at 90,000 writes/s, the p99 of each second was 10 to 20 ms during
the wave and 11 to 26 ms outside it. In another, five seconds in and just after the wave had 22 to 68 ms. The cause was not found.

## A second profile of a purge

In 0.2.0 a purge of 6,667/s at 70% of peak load had receipts of 16 s and sign-ups of 160 to 200 ms. All five key nodes were profiled under

```sh
shredstore bench --users 1000000 --rate 7000 --erasure-rate 6667 --signup-rate 100 --duration 20s
```

on a fresh `dev` cluster, just after it created the users. The machine was shared, with a load average of 20 to 400, so **the measures are
CPU time and bytes per erasure, summed over the key nodes**, lookups included. The purge was not run at 70% of peak.

Each change was alternated three times with its predecessor. The total varies by 20% between runs, so the first four rows are the
changed function's time in the profiles, divided by the receipts of that time.

| Change | Measure, per erasure | Before | After |
|---|---|---|---|
| Encode a checkpoint once for consecutive receipts, into a reused reply | µs in the call for receipts | 29; 39; 26 | 19; 19; 18 |
| Compare short keys in the index alone; a path hint for each kind of record | µs in buffer insertion | 54; 56; 47 | 48; 49; 46 |
| Write tables in steps of 256 KiB, not 4 KiB | µs in table writes | 14; 6; 21 | 5; 9; 7 |
| A slice for the receipt log's hash cache, not a map | µs in the cache | 9; 13; 9 | 1; 2; 2 |
| Preallocate a command's writes and a rotation's entries | KB allocated | 140; 126; 128 | 127; 121; 120 |
| No tombstone-density compactions | µs in all | 476; 407; 444 | 368; 416; 353 |
| | bytes that a follower writes | 4,820; 5,050; 4,590 | 3,550; 3,160; 2,810 |

The 6 µs of the third row is a profile without a compaction. The preallocation saved no CPU time that could be measured.

The last change came from an anomaly: all followers wrote the same number of bytes, although each draws its own compaction threshold.
Pebble's event log showed a `tombstone-density` compaction of the whole database on all five nodes within a second. With 0.24 users per
leaf, most of what a wave writes to a table of users is deletions. **Its rows overstate the gain**: the ordinary compaction, after 8 to 12
flushes, fell outside those runs. With 3 million users the trigger did not fire in the one run that logged compactions.

| All six changes | Before | After |
|---|---|---|
| 1 million users, µs; from the runs above, so not alternated with each other | 511; 530; 469 | 368; 416; 353 |
| 3 million users, alternated, µs | 664; 706; 760 | 592; 667; 629 |
| The same, KB written to files and sockets | 52; 47; 46 | 49; 53; 49 |
| The same, receipt p99, s | 1.0; 0.9; 0.9 | 0.8; 1.5; 0.9 |
| The same, sign-up p99, ms | 79; 47; 45 | 41; 208; 38 |
| 3 million users, both builds at once and profiled, µs | 794; 806; 743 | 730; 717; 741 |

So with 3 million users the gain is about a tenth of the CPU time, and **no bytes**. Those runs include an archive base and the
compaction of the users' creation.

**Failures and wrong guesses.**

- Events, schedules and the JSON of `SubmitErasures` were suspected of costing 6%. That JSON, the description of each erasure and the
  encoding of events are together 0.4% of the profiles, and were left alone.
- `write_bytes` in `/proc/PID/io` showed 22 KB per erasure on a follower, three times what it passed to `write`. Linux charges a whole
  folio of the page cache each time a synced file is modified again. On a loop device, 200 synced overwrites of 4 KiB were charged
  419 MB, and the device received 0.8 MB. The bytes above are `wchar`.
- Ending a burst of epochs once its oldest had committed, if a creation waited, should have shortened sign-ups during a backlog. At
  25,000 offered erasures/s their p99 was 229 and 108 ms, against 186 and 111 without it. It was dropped.
- At load averages above 130, builds before and after these changes fell behind in most runs, to as few as 2,500 erasures/s, with receipts of
  up to 29 s and a median sign-up of up to 200 ms. The pacer was the suspect, since busy cores delay its round trips. Without it, two runs
  fell behind too, to 4,800 and 6,000/s, beside paced ones at 5,300 to 5,900.

## What remains

With 3 million users, compactions are 28% of the key nodes' CPU time in those runs, applying 19%, building epochs 8%, flushes 5%, the archive base 4% and
receipts 3%. A flush adds 0.5 MB to each range of users, whose compaction then rewrites all of its 40 MB. A higher threshold would save some of
that, but slow the lookups after a restart, and was not tried.

A creation waits for all epochs in flight, and no epoch is built until it commits. With steady sign-ups and slow commits, that probably
bounds both the removal rate and the sign-ups' latency; this is inferred from the code. The remedy would be to build creations on the
epochs in flight; [pipelined-creations.md](pipelined-creations.md) did that.
