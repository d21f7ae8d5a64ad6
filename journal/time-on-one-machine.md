# Where the time goes on one machine

The main job is the app workload: the most writes/s at a p99 of 50 ms. The cluster and the generator share 32 EPYC cores and one virtual disk. Every column is one run of
`scripts/measure-stalls.sh --workload app --rate RATE --warmup 9s --photo-lifetime 60s`, without touching memory beforehand. No answer was wrong. **Only the sections on ten minutes have runs of more than 120 s.**

## The limit

| Resource | How it is counted | Limit |
|---|---|---|
| Disk, between episodes | 1,200 MB/s, at 5,541 bytes of log for each write (measured, three replicas) and a burst of 1.5 times the rate | About 135,000 writes/s |
| Disk, in [an episode](device-congestion.md), which is a third of the time | 390 MB/s, less 20 to 50 for photos, flushes and keys. A burst may leave a backlog of 30 ms. | **44,000 to 47,000 writes/s** |
| Cores | 27 usable ones, at the prototype's 75 µs for each request, in a burst | 115,000 writes/s |
| One write | A write of the log with its sync takes 1.2 ms, and the gateway and the leader compute for 0.2 ms | 1.4 ms |

41,700 writes/s met the p99 in the one run of three whose host was quiet. That is about nine tenths of the disk's limit, and a third of the cores'. The typical write takes nine times its limit, because it waits for rounds.

## Before and after

"Before" lacks [the log's priority and preloading](device-congestion.md#what-was-changed) and the gateways' event loops. "After" is c1beee3e, which has both. The rates differ, so the columns show causes and are no comparison.

| | Before, new machine | Before | Before, on tmpfs | After, new machine | After | After, on tmpfs |
|---|---|---|---|---|---|---|
| Offered writes/s; seconds | 60,000; 48 | 50,000; 96 | 60,000; 24 | 41,700; 60 | 41,700; 60 | 60,000; 30 |
| Cores that the host took | 0.0 | 0.0 | 0.6 | 2.1 | 0.7 | 2.6 |
| **Typical write, ms** | 260 | 13.2 | 13.0 | 16.0 | **12.1** | 13.3 |
| **Write p99, ms** | 1,745 | 185 | 220 | 115 | **37** | 1,655 |
| Typical read; p99, ms | 138; 1,335 | 10.7; 24 | 12.5; 197 | 12.5; 53 | 10.8; 19 | 12.9; 1,671 |
| Writes refused | 27,067 | 0 | 0 | 0 | 0 | 17,002 |
| Seconds with a write p99 above 50 ms | 36 | 25 | 4 | 29 | 4 | 8 |
| *The mean request, ms* | | | | | | |
| Computing: `queue`, `gateway`, `apply`, `read` | 0.9 | 0.3 | 0.3 | 0.3 | 0.2 | 0.5 |
| Waiting for a gateway's core: `socket`, `reply` | 9.9 | 0.7 | 2.7 | 2.1 | 0.7 | 11.9 |
| Waiting for a key | 0.5 | 0.1 | 0.2 | 0.2 | 0.1 | 0.2 |
| Waiting for the next batch: `batch` | 14.1 | 3.3 | 2.4 | 2.4 | 1.9 | 3.1 |
| Sending, and the reply's round: `network` | 8.0 | 2.5 | 3.8 | 3.1 | 2.4 | 3.4 |
| The followers' round and disk: `raft` | 8.9 | 3.7 | 4.7 | 3.8 | 3.6 | 5.1 |
| On the leader's disk: `sync` | 34.6 | 5.4 | 0.7 | 4.7 | 1.8 | 0.5 |
| *Requests above 50 ms, by longest stage* | | | | | | |
| `sync`; `batch`; `raft` | 55; 7; 8% | 83; 15; 2% | 2; 7; 2% | 69; 6; 4% | 87; 6; 4% | 0; 4; 2% |
| `socket`; `network` | 20; 9% | 0; 0% | 61; 24% | 11; 5% | 0; 0% | 84; 2% |
| *The machine* | | | | | | |
| Cores of gateways; storage; keys; generator | 11.8; 5.6; 1.9; 4.7 | 10.6; 4.7; 1.9; 3.9 | 12.6; 4.7; 1.7; 4.9 | 8.5; 5.5; 2.1; 3.5 | 8.8; 4.6; 2.2; 3.5 | 10.3; 4.8; 1.7; 4.6 |
| The nodes' cores in the kernel: sockets, files, page faults | 7.0 | 5.6 | 5.2 | 6.3 | 5.3 | 5.4 |
| Idle cores; the nodes' threads that wait for one | 7.0; 11.1 | 10.0; 6.1 | 7.3; 7.7 | 10.8; 6.9 | 11.9; 5.3 | 8.2; 7.8 |
| Disk, MB/s; busy | 408; 65% | 388; 63% | | 318; 79% | 328; 64% | |

In the quiet run after the changes, the mean request spends 2% of its time computing, 17% on the leader's disk, 7% waiting for a core, and 73% waiting for batches and rounds, which includes sending and the followers' disks.
The stages are those of reads and writes together, because the histograms do not separate them. In the latest writes above 50 ms of that run, `sync` had 74% of the time and `batch` 14%.

## Why the slowest were slowest

1. **A slower disk.** Between episodes each second's write p99 is 18 to 33 ms, at 41,700 and mostly at 50,000 writes/s, bursts included. In the quiet runs nearly every second above 50 ms lies in an episode. A burst in one exceeds the disk's bandwidth, and the device also stalls for 50 to 90 ms.
2. **A slower machine.** When the host takes two cores or more, syncs take twice as long, and reads are slow too. The first run on a new machine was also slow between episodes in all three trials of the changes, although its log no longer was.
   The first use of memory by the other processes is suspected, but the host took CPU time in each, so that is not established.
3. **More work.** Without the disk, 60,000 writes/s have a p99 of about 20 ms between bursts. Two of the bursts took 96 and 317 ms before the changes, mostly in the gateways' sockets. The run after them was overloaded for 6 s; its host was busy, and it was not repeated.

## Against 0.5.0

Alternating runs of 60 s at 41,700 writes/s, each version with its own generator. The first run of c1beee3e was the first on that machine. None had a 503.

| Each run | c1beee3e | 0.5.0 |
|---|---|---|
| Write p99, ms | 115; 106; 37 | 142; 221; 113 |
| Write median, ms | 16; 17; 12 | 15; 21; 13 |
| Read p99, ms | 53; 48; 19 | 46; 69; 59 |
| Read median, ms | 12; 13; 11 | 6; 8; 7 |
| CPU seconds, with the setup | 2,138; 1,913; 1,997 | 2,101; 2,056; 2,110 |
| Seconds that the cores waited for the host | 182; 354; 56 | 157; 270; 315 |

**This does not prove a gain.** The write p99 was lower in each pair, but the ranges just overlap, and the only quiet run was one of c1beee3e. Long rounds have nearly doubled the median read.

With four times the photos and bursts that double the rate, 31,200 writes/s had a write p99 of 54 ms and a read p99 of 20 ms (one run of 40 s, quiet host). Its three slow seconds were in one episode.

## What stands in the way

The target of 60,000 writes/s is **missed**. Its bursts put 500 MB/s of log on a disk that takes 390 for a third of the time, because all three replicas share it.
[The ways around that](device-congestion.md#a-small-ring-lost) write more on every other disk, or keep fewer copies. With a disk for each replica, the gateways' CPU time in bursts comes next, while seven cores idle beside as many waiting threads.

## 60,000 writes/s without the disk

One run on tmpfs had suggested a regression. Three alternating runs of 30 s, with `dev` and `bench` started directly because `scripts/benchmark.sh` refuses tmpfs, do not confirm one. Syncs are free there, so these are no figures of the product.

| Commit | Write p99, ms | Read p99, ms | Seconds that the cores waited for the host |
|---|---|---|---|
| c3bbc3f7 | 502; 167; 2,851 | 363; 151; 2,834 | 92; 121; 248 |
| 688f085e | 12% refused; 78; 200 | 12% refused; 73; 190 | 581; 114; 301 |

With like waits for the host, the newer commit is faster. It misses 50 ms even so, and the reads' p99 nearly equals the writes'. So CPU time is the next limit after the disk. No run had a quiet host.

## All changes together, on a quiet host

`scripts/benchmark.sh --workload app --rate 85000 --warmup 9s --duration 60s --photo-lifetime 60s --read-back 20000`, three alternating runs at 41,700 writes/s. No run's cores waited over 12 s for the host, and all checks passed.

| | 0.5.0 | 60a2cd24 |
|---|---|---|
| Write p99, ms | 297; 113; 98 | 30; 165; 23 |
| Read p99, ms | 34; 19; 15 | 18; 20; 17 |
| Median write; median read, ms | 6 to 11; 5 | 11 to 12; 10 |
| Refused writes | 12,541; 0; 0 | 0 |
| CPU time with the set-up, s | 2,196; 2,109; 2,124 | 1,899; 1,875; 1,877 |

The worst of three runs still misses 50 ms. Its reads were unaffected, which fits a slow period of the disk; that run was not traced.

## What stands in the way of 0.6.0

| Target | State | Limit, and the measurement that shows it |
|---|---|---|
| 60,000 writes/s | Missed | A burst at 41,700 writes/s puts 346 MB/s of log and about 50 of photos and keys on a disk that takes 330 to 390 in [an episode](device-congestion.md). Nine tenths of that log are the notes themselves, so no tuning moves this limit by more than a tenth. |
| 1.2 disk bytes for each byte of notes and replica | Missed: 1.5 by estimate | [The account of ten minutes](disk-bytes.md): the log takes 1.09, reclamation 0.21, the index 0.18. |
| The median read of 0.5.0 | [Two of its four waits are gone](rounds.md#reads-in-dense-rounds); not timed on a quiet machine | It still waits half a round at the gateway, and half a round at the leader. Rounds [save a quarter of the nodes' CPU time](rounds.md). |
| 95 µs for each request | Missed: [129 to 145](request-cost.md) | No function stands out. In a closed loop on 16 busy cores, system calls were 28% of a gateway and 24% of a storage node. Next came `memmove`, at 4 and 10%, and hashes and ciphers. Key nodes took about one core at any rate, for the erasure wave, the archive and lookups; no task of their leader had more than 15%. |
| 8 gateways and 9 record nodes within 8% | Missed: 17 to 30% behind | [2.5 times the syncs and twice the packets](request-cost.md) for each request. An attempt to profile that shape failed on an overloaded machine. |
| Versioned writes | Unchanged | Each [writes its predecessor again](request-cost.md), and only another format would avoid that. |

## Ten minutes of 0.6.0

`APP_RATE=80000 DURATION_SECONDS=600 scripts/benchmark-scenarios.sh app` on 21985079 offers 39,300 writes/s. That rate was expected to hold, because 0.4.0 had held it on memory that was written
beforehand. **It did not.** All checks passed. No lower rate was tried, and the runs were not traced.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Seconds that the cores waited for the host, of about 21,400 | 139 | 1,614 | 2,341 |
| Write median; p99, ms | 11; 137 | 14; 762 | 16; 416 |
| Read median; p99, ms | 7; 19 | 8; 672 | 9; 270 |
| Refused writes, of 23.5 million | 45,971 | 34,156 | 25,549 |
| Seconds with a write p99 above 50 ms | 60 | 151 | 185 |
| Disk, MB/s written; most GiB in use, with the system's files | 343; 51 | 339; 56 | 339; 56 |

In run 1, 26 of the 40 periods of 15 s had a slow second for writes, and only 3 had one for reads, while 12 cores were idle. That fits the disk's episodes. One period had a second with over 1% of its writes refused,
and reads of 1.7 s; its cause is not known. 0.4.0 had 12 to 21 slow seconds at the same disk rate, on another host. **Whether that is a regression is open**: it takes alternating ten-minute runs of both, on equally prepared memory.

The photos account for about 27 MB/s, and the notes' three replicas for 199. So the disk receives about 1.6 bytes for each of theirs, with the key nodes' files.

### HAProxy with many connections

Through the shipped configuration, 3,072 connections in a closed loop got 3,700 to 4,300 requests/s, against 103,000 to 145,000 over direct HTTPS. By default HAProxy closes connections to servers instead of keeping them idle once a quarter of
its file descriptors are in use, which is about 4,000 with `maxconn 8000`. The experiment fits that: TLS on both sides, 30,000 users, 4 s after a warm-up of 6 s, on a shared Xeon whose load varied.

| Configuration | Connections | Thousand requests/s | HAProxy's CPU per request, µs |
|---|---|---|---|
| Shipped | 1,024 | 27; 50; 27 | 86; 68; 61 |
| Shipped | 3,072 | 1.6; 3.5 | 4,920; 4,095 |
| `tune.pool-low-fd-ratio 90`, `tune.pool-high-fd-ratio 95` | 3,072 | 35; 53; 29 | 85; 82; 74 |

The last row is now the shipped configuration.

### Peers

NATS met 50 ms only up to 10,500 to 14,600 writes/s in an open loop with overwrites, far below the 50,000 of an earlier closed loop with new keys. Its closed loop reached 44,400 to 49,200 at a p99 of 113 to 179 ms,
and the checks counted 18, 2 and 0 wrong answers, presumably stale reads from followers.

## Ten minutes of 0.7.0

`scripts/measure-stalls.sh` ran the [app workload](../docs/performance.md#the-app-workload) on 6180895c for 600 s, with the continuous backup off. All checks passed, and no write, read or upload was refused. The last column is from another machine.
The disk's [limit](device-congestion.md#what-stands-in-the-way) is now counted at 28,000 to 40,000 writes/s, and that of one write is still 1.4 ms. So the rate that held lies within the limit's range, and the typical write takes seven times its limit.

| | Run 1 | Run 2 | Run 3 | Higher rate |
|---|---|---|---|---|
| Writes/s | 31,416 | 31,429 | 31,413 | 40,252 |
| Cores that the host took | 0.0 | 0.0 | 0.0 | 0.7 |
| **Typical write; p99, ms** | 10; 26.6 | 10; 31.5 | 10; 22.7 | 12; **60.7** |
| Typical read; p99, ms | 7; 12.1 | 7; 12.2 | 7; 11.7 | 7; 16.9 |
| Writes above 50 ms | 55,396 | 132,988 | 35,879 | 325,744 |
| Seconds with a write p99 above 50 ms; the worst, ms | 29; 281 | 21; 1,704 | 14; 383 | 58; 811 |
| *The mean request, ms* | | | | |
| Computing: `queue`, `gateway`, `apply`, `read` | 0.16 | 0.16 | 0.14 | 0.21 |
| Waiting for a gateway's core: `socket`, `reply` | 0.41 | 0.39 | 0.41 | 0.65 |
| Waiting for a key, or for chunks | 0.06 | 0.06 | 0.06 | 0.05 |
| Waiting for the next batch: `batch` | 1.77 | 2.31 | 1.80 | 2.06 |
| Sending, and the reply's round: `network` | 1.23 | 1.23 | 1.22 | 1.33 |
| The followers' round and disk: `raft` | 2.84 | 2.91 | 2.86 | 3.02 |
| On the leader's disk: `sync` | 1.20 | 1.57 | 1.21 | 2.55 |
| *Requests above 50 ms, by longest stage* | | | | |
| `sync`; `batch` | 86; 7% | 47; 51% | 86; 11% | 85; 10% |
| *The machine* | | | | |
| Cores of gateways; storage; keys; generator | 6.9; 4.7; 2.1; 2.5 | 6.9; 4.4; 2.1; 2.4 | 6.7; 4.4; 2.1; 2.4 | 8.6; 5.7; 2.3; 3.5 |
| Idle cores | 14.9 | 15.2 | 15.5 | 10.8 |
| CPU per request at this open-loop rate, µs | 244 | 239 | 235 | 237 |
| Disk, MB/s; busy | 293; 59% | 293; 58% | 294; 59% | 349; 73% |
| Disk bytes per byte of notes and replica | 1.68 | 1.67 | 1.67 | 1.60 |

In run 1, the mean request spends 2% of its time computing, 16% on the leader's disk, 5% waiting for a core, and 76% waiting for batches and rounds, which includes sending and the followers' disks.

**The slowest waited for the disk**, while a third to a half of the cores were idle. From 31,400 to 40,200 writes/s, `sync` doubles, and the other large stages grow by less than a fifth.
In run 2, one period of 25 s had a second of 1.7 s, and 47,452 reads were late in that run, against 1,105 and 128 in the others. That event was not traced.
These runs do not show how much 0.7.0 gained: 0.6.0 never ran for ten minutes at 31,400, and its runs at 39,300 were on other hosts.

### Short runs on the second machine

| Run | Result |
|---|---|
| CPU per request in a closed loop, alternating with 0.6.0 | 151, 141 and 145 µs, against 198 (the machine's first run), 143 and 136. **The 133 that was extrapolated from [the gateway's 3%](request-cost-0.7.0.md) was wrong.** |
| 14,000 erasures/s in batches of 50, for 10 s with 400,000 users, once | The write p99 was 32 ms at 27,000 writes/s, so [the 717 ms of K63](K57-K63-saturation.md) did not recur. The set-ups differ, and no cause was isolated. The `key` stage took 1.05 ms, the key nodes 7.1 cores, and their logs 117 of the disk's 497 MB/s, which exceeds its rate in an episode. |
| [Stalls of one disk](log-stalls.md) at 9,800 writes/s, for 30 s, once | 29 freezes took 20.1 s in all, with the set-up and the time to freeze. The write p99 was 19.6 ms, against 21.4 without them. 0.6.0 was not run. |
