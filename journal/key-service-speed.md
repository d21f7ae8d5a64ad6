# The key service at 14,000 erasures/s, and its cost at 556/s

**Targets.** 14,000 erasures/s in batches of 1, 50 and 10,000 beside 60,000 requests/s, with a receipt p99 of 2 s and a sign-up p99 of 50 ms.
At the normal wave, less CPU on key nodes, and a sign-up p99 at most 20 ms above the write p99. **The first pass met only the two for the normal wave.** A [second pass](#second-pass-where-the-time-goes) and a [third](#third-pass-tuning) follow.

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

## Second pass: where the time goes

**Method.** `scripts/benchmark.sh --workload app --rate 60000 --users 400000 --warmup 2s --duration 10s --erasure-rate 14000 --erasure-batch N`, on a fresh cluster and 32 EPYC cores
that ran nothing else. Temporary timestamps in the leader gave the stages. The tree was sparse, at 1.4 KB of log for a removal instead of 2.7, and no compaction or archive base ran.

**There was no regression.** With batches of 50, alternated three times, bc18d5da had a sign-up p99 of 594, 125 and 122 ms and a receipt p99 of 1.9, 1.1 and 1.1 s.
Its successor c3bbc3f7 had 64, 49 and 57 ms, and 0.95, 0.92 and 0.90 s. The earlier figures had measured the host.

Each cell is the median and the p99 in ms, of c3bbc3f7, from one run. The medians of stages add up roughly; their p99s do not.

| Stage of a sign-up | Kind | Batches of 50 | Of 10,000 | Of 1 |
|---|---|---|---|---|
| Queue | Waits for the interval of 20 ms, or for an epoch's build | 7; 20 | 7; 20 | 12; 83 |
| The leader's log | Disk; waits for the Raft worker, which also applies | 2; 13 | 2; 20 | 12; 156 |
| A majority | Sending, and the followers' disks and workers | 2; 12 | 3; 56 | 8; 165 |
| Apply, with the entries around it | Computing | 0.1; 10 | 0.5; 13 | 91; 202 |
| From the queue to the answer, those three included | The rest waits for the next epoch's build | 10; 25 | 15; 78 | 156; 289 |
| Repository | Disk: a file of about 400 KB, mostly epochs | 6; 14 | 6; 17 | 8; 39 |
| Mirrors, beyond that | Sending and disk | 2; 10 | 2; 12 | 10; 36 |
| **At the client.** The limit is one log sync and one file, about 8 ms | | **30; 57** | **34; 99** | **209; 356** |

| Stage of a receipt | Kind | Batches of 50 | Of 10,000 | Of 1 |
|---|---|---|---|---|
| The request commits | Disk, sending and computing | 10; 25 | 58; 86 | 165; 288 |
| Its epoch is applied | Waits for earlier removals; a build computes for 8 ms | 30; 56 | 207; 469 | 5,766; 7,614 |
| The removal is logged | Waits for two steps of 50 ms; a fence takes 8 ms | 74; 118 | 53; 111 | 70; 444 |
| A round opens | Waits for the interval of 500 ms | 235; 499 | 216; 472 | 251; 1,526 |
| The round closes | Seal stores, an epoch, the archive, and a step | 182; 200 | 171; 240 | 449; 1,280 |
| A page of receipts is built | Computing, and waits for a core | 50; 114 | 9; 24 | 140; 283 |
| **At the client.** The limit is the interval's wait and a round of about 50 ms: 300; 550 | | **602; 901** | **1,270; 1,409** | **over 10,000** |

| Resource at 14,000/s in batches of 50 | Measured | Roofline above, at 40 million users |
|---|---|---|
| Building epochs | 42% of the sequencer's time, on up to four cores | 0.6 cores of cipher work |
| Log | 21 MB/s | 39 MB/s |
| Serial apply | 45% of the Raft worker's time | not counted |
| Compaction | none ran | up to 200 MB/s |

**The first limit is the serial apply, which the roofline had left out.** A request for one user took 90 µs of it on the leader, so 8,500/s filled it. Epochs then starved, and since a single
erasure could pass itself in the backlog, 65,536 accumulated. A batch of 10,000 held the worker for 54 ms.

## Second pass: changes

| Change | Own effect |
|---|---|
| Small requests of one caller share a command (`MergedErasures`). If any needs its own outcome, the command changes nothing and each is proposed alone. | On a busy machine, from 7,100 to 9,400 requests/s, and the leader's apply of requests from 47% to 11% of its time |
| At most 1,024 single erasures pass the backlog's limit between two admissions in order | Under overload the wait for an epoch fell from 7.1 to 0.6 s |
| The write buffer has one B-tree for each kind of record, sorts users only in the flush, and sorts a large batch's kinds in parallel. Records share allocations. | `BenchmarkApplyErasures`, µs for each erasure, one run: a request of 10,000 from 7.0 to 3.8, an epoch from 25 to 20 |
| A creation is answered from its callback, waits for its own sequence in the archive, and is spaced by 10 ms | Queue from 7; 20 to 4; 13 ms, and commit from 15; 78 to 10; 46 with batches of 10,000 |
| A Bloom filter of request outcomes; shares are encrypted during the rotation; one lock for each proof | Not isolated |

**Failed.** A hash table in front of the B-tree, with every sort deferred, gained nothing (36.3 and 35.9 µs): its one cache miss for each write cost as much as the descent.

The second series met a noisy host, which withheld 134 to 335 s of CPU from each of the first five passes and 2 s from the last, a pass of the new build. So it does not compare the builds.

| Batch | Build | Receipts/s | Receipt p99, s | Sign-up p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| 1 | Old, first series | 2,700 | over 10 | 356 | 124 |
| | New: noisy, noisy, **quiet** | 7,700; 9,100; **14,000** | 9.8; 5.2; **1.4** | 578; 338; **177** | 3,375; 1,180; **102** |
| 50 | Old: all noisy | 9,500; 11,600; 10,700 | 6.7; 2.7; 4.1 | over 10,000; 190; 214 | over 10,000; 164; 173 |
| | New | 14,000; 11,600; **13,500** | 2.8; 3.7; **0.9** | 208; 220; **68** | 159; 196; **30** |
| 10,000 | Old: two runs | 13,000; 14,000 | 2.6; 1.4 | 202; 94 | 184; 24 |
| | New | 14,000; 14,000; **14,000** | 1.5; 1.6; **1.4** | 105; 77; **65** | 40; 28; **19** |
| 50, with 100 storage processes | New, one noisy run | 9,500 | 6.7 | over 10,000, with 66 refusals | over 10,000, with 11% refused |

In the quiet pass the median sign-up in batches of 50 fell from 30 to 24 ms, but its p99 did not.

**What stands in the way of 50 ms.**

- A sign-up passes two syncs in series, each of which carries the epochs before it, and apply runs on the Raft worker of every member. The write p99, with one sync, is already 19 to 30 ms.
  The next step is to apply on another goroutine, which changes `multiraft` for all groups.
- A batch of 10,000 still holds the worker for 36 ms. Slicing it was rejected on paper: after a failover, a refusal for a quota or a cancellation could follow a part of the batch.
- Batches of 1 cost the leader one core more than batches of 50, for each call's goroutine, JSON, clock agreement and wait for the archive. Requests from different addresses do not merge, because an event record has one actor.
- With 100 storage processes on those 32 cores, every stage took two to ten times as long, the epoch's build included, which waits for no other node. Fences took 29 ms and did not delay receipts.
- At 40 million users two members on a busy machine removed 9,300 and 14,100 users/s without other load ([key-recovery-speed.md](key-recovery-speed.md)), so the target has no margin at that size.

## Third pass: tuning

The profile of the leader was as flat as before. An execution trace and the code showed three waits that a constant or an order of calls had caused.

**Method.** The app workload at 60,000 requests/s with 300,000 users, for 8 s after 2 s, on a fresh cluster and 32 quiet EPYC cores. The host withheld 4 to 27 s of CPU from each pass.
Both builds had the first change below and logged the stages of each sign-up, and they alternated three times. The time ran out before the last pass of three rows, which have two runs.
The deepened tree is that of `experiments/treedeepening/build.sh`, deepened while empty, with 1.3 million idle users besides. Its overload lasted 5 s. [The manual](../docs/capacity.md#the-key-service) has the final figures.

| Change | Own effect |
|---|---|
| A segment's read-back overlaps the check of the previous file, and a mirror repeats that check inside its write | Requests in series for a segment: from three to two in the repository, and from two to one in a mirror, counted in virtual time. The second call had taken 20% of a mirror writer's time in a trace on a busy machine. Not timed between machines. |
| An epoch has 256 KiB instead of 512 until 2,048 removals wait | At 14,000/s in batches of 50, the median sign-up went from 62, 20.2 and 20.9 ms to 17.3, 18.7 and 33.3, and the p99 from 360, 46 and 45 to 35, 45 and 62. **The ranges overlap, so no gain is shown.** In the two undisturbed runs of each build the median is about 2.5 ms lower. |
| A rotation has a worker for every 12 removals instead of 32, and encrypts its shares in parallel from 32 | The deepened tree's highest rate rose from 8,460, 8,610 and 7,670 receipts/s to 8,980, 9,640 and 9,350. Its epochs have 122 removals, so three workers had shared the root's four subtrees, and one built half. |

The last two rows were in one build, but each acts in only one of the two scenarios: an overload has full epochs, and a sparse epoch has four workers in both builds.

| Stage of a sign-up: median; p99 in ms, second pass of the final build | 556/s | Batches of 50 | Of 10,000 | Of 1 | Deepened, 7,000/s | Deepened, overload |
|---|---|---|---|---|---|---|
| Queue | 4; 11 | 3; 10 | 3; 11 | 4; 24 | 2; 10 | 4; 12 |
| Build, commit and apply | 2; 5 | 6; 16 | 6; 34 | 16; 57 | 10; 25 | 48; 83 |
| Repository | 4; 7 | 5; 14 | 5; 15 | 9; 28 | 6; 15 | 8; 30 |
| Mirrors, beyond that | 0; 2 | 2; 9 | 1; 11 | 6; 23 | 2; 10 | 5; 16 |
| At the client | 11; 20 | 19; 45 | 20; 57 | 48; 151 | 25; 45 | 68; 107 |

**Wrong guess.** The receipt p99 of 9.8 s and the deepened tree's 6,000/s had been taken for limits of the code. Both were those of a busy host: without the last two changes, a quiet one reached 7,700 to 8,600/s.
At a load average of 100 a commit takes 80 ms, the window falls to two epochs, and the same build removes 4,400 users/s from a sparse tree.

**What stands in the way.**

- Batches of 10,000: the commit's p99 doubles, which matches the 36 ms for which such a request holds each member's Raft worker.
- Batches of 1: writes have the same p99 as sign-ups, 160 to 177 ms, and they do not pass the key service's log. So the machine's cores or the gateways are the limit; which of them was not traced.
- An overloaded deepened tree: the commit takes 48 ms, so epochs queue behind the serial apply or the log. Applying off the Raft worker remains the next step.
- One of two runs at 7,000/s in the deepened tree fell to 4,700/s. A file of the repository took 126 ms instead of 6, and the write p99 was 184 ms, so the shared disk was slow. Whether a base or a compaction caused that is unknown.
