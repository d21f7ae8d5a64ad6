# The key service at 14,000 erasures/s, and its cost at 556/s

**Targets.** 14,000 erasures/s in batches of 1, 50 and 10,000 beside 60,000 requests/s, with a receipt p99 of 2 s and a sign-up p99 of 50 ms.
At the normal wave, less CPU on key nodes, and a sign-up p99 at most 20 ms above the write p99. **Only the two for the normal wave were met.**

## Method

`bench --workload app --rate 60000 --warmup 2s` on a fresh `dev` cluster and 32 virtual cores, old and new alternately, three times. The normal wave had 60,000 users and 8 s. The fast waves
(`--erasure-rate 14000 --erasure-batch N`) followed on the same cluster, each with 140,000 users and 6 s. So the tree was sparse, no compaction ran, and most users were erased by the end.
The host withheld 38 to 98 s of CPU from each old run, and 130 to 234 s from each new one, which was also longer. Profiles come from 16 cores of a machine with a load average of 100 to 400.

| Each run | Before | After |
|---|---|---|
| Normal wave: cores of five key nodes | 2.4, 2.4, 2.4 | 1.9, 2.0, 2.1 |
| Write p99, ms | 14, 17, 16 | 11, 23, 55 |
| Sign-up p99 minus write p99, ms | 26, 27, 30 | 19, 16, 8 |
| Batches of 50: receipts/s | 14,000, 14,000, 13,300 | 14,000, 12,300, 10,400 |
| Receipt p99, s | 1.3, 1.1, 1.5 | 1.2, 2.3, 3.0 |
| Sign-up p99, ms | 153, 145, 174 | 91, 181, 259 |
| Write p99, ms | 43, 53, 68 | 55, 109, 270 |
| Batches of 10,000: receipt p99, s; sign-up p99, ms | not run | 3.5, 3.6, 1.7; 453, 338, 125 |
| Batches of 1 | not run | one run: 1,800 receipts/s |

The runs with batches of 10,000 ended before the generator had read back each erased user, which it does one at a time.

**The fast wave shows no gain, and a loss is not excluded.** In five more pairs on the busy machine, the new build had the better receipt p99 in four, but in two its write median was 110 and 289 ms against 16 and 19.
Both builds had runs in which syncs stalled for seconds. The new build writes about 55 archive files a second instead of an estimated 35, which is the first thing to test on a quiet disk.
The 31 s of 0.5.0 at 7,000/s did not recur in any run, and their cause is unknown.

## Roofline at 40 million users and 14,000/s

Calculated from 0.8 µs for a cipher's set-up, 0.6 µs for a checked rewrap and 1.7 ms for a sealed root, all measured.

| Resource | For each removal | In all |
|---|---|---|
| Cipher work on the leader | 16 set-ups, 37 rewraps and 1/200 of a root: 44 µs | 0.6 cores |
| Log | 2.8 KB | 39 MB/s on each member; 350 MB/s if five logs, the archive and three mirrors share a disk |
| The leader's uplink | four followers and three mirrors | 2.2 Gbit/s |
| Flushes | about 3 KB | 42 MB/s on each member |
| Compaction | at worst all 5 GB after every 16 to 24 flushes | up to 200 MB/s on each member; not measured |

In the sparse tree the leader took about 170 µs for each erasure: 44 to rotate, 25 to apply, 23 for receipts, 17 for the archive, 10 to send and 8 for the root. No function dominates.
A follower took 40 µs. A request for one user costs the leader about 300 µs and each member 46 µs in the serial apply, so **batches of 1 need several requests in one command**, which is not built.
A batch of 10,000 is one atomic command, and sign-ups wait while it is applied.

## Changes

They were measured together. The last column is the share of the removed work in a profile, not a measured gain.

| Change | Removed work |
|---|---|
| Creations of 20 ms share a command, need no ReadIndex, and wake the archive's writer, which had polled | 1,060 log syncs in a run instead of 1,530; a round trip for each sign-up |
| Cancellations are indexed in memory | 8% of a follower in a fast wave |
| The repository and the mirrors share one signature for each segment | 2 to 3% of the leader |
| A mirror reads its file back itself | one of three calls, and half of the bytes |
| The repository skips the sync of an unchanged ancestor directory | three of five syncs for each file |
| Lookups are sent every 2 ms instead of 1; an epoch is built by four workers and checked by one | not isolated |
| The Go client waits for ten pages of receipts at once | not isolated |

Seal rounds, with their forced garbage collections, are about a quarter of a follower's time at the normal wave. A round each second would halve that, and add 0.5 s to receipts. It was not tried.

## The mirrors' syncs

[cost-of-redesigns.md](cost-of-redesigns.md) suspected them of raising the write p99. The old build was run with and without those syncs, and nothing else changed.
With them the write p99 was 14, 17 and 16 ms, and without them 45, 41 and 12 ms. The runs without came first on each pass, and two of them met a stall.
So the syncs cost at most about 4 ms at the p99, and they do not explain 30 ms. They stay.
