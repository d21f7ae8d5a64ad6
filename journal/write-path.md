# The write path on one machine

## The generator was the first bottleneck

The baseline stopped at 102,000 writes/s with a fifth of the machine idle. The guess was scheduler
overhead, so `GOMAXPROCS` was lowered for the whole run: 101,202 writes/s at 32, 104,377 at 12 and
74,249 at 8. `GOGC=400` changed nothing (90,211 at 12; 77,045 at 8). The experiment was wrong: the
generator inherited the variable, sized its workers from it, and each worker was at a full core. Commits
are now compared with one generator that has enough workers.

## Shares of the cores

Ten processes that each assume 32 cores wake idle threads all the time. Single runs of
`--concurrency 3072 --duration 20s`, with `--cpus` for gateways, storage nodes and key nodes:

| Shares | Writes/s | p99 | futex and spinning in a gateway | Users created/s |
|---|---|---|---|---|
| 32, 32, 32 | 155,615 | 53.0 ms | 7% | 102,795 |
| 16, 6, 4 | 155,760 | 47.9 ms | | 75,677 |
| 12, 5, 8 | 160,442 | 45.1 ms | | 94,392 |
| 12, 5, 4 | 157,194 | 48.1 ms | 2% | 57,877 |
| 10, 3, 3 | 154,698 | 45.3 ms | | 62,392 |
| 8, 4, 4 | 173,217 | 40.2 ms | | 80,637 |

On a machine busy with other work the same change had saved a quarter of the gateways' CPU. On an idle
one it mostly lowers the tail. `dev` uses 8, 4 and 8 (see below); a small key node share slows user creation.

## Variants

Single closed-loop runs of 12 or 13 s on fresh clusters, in the order shown. Each differs from its reference in
one respect. On every new virtual machine the first runs were the slowest, by up to 20%, also after its memory had been
written once. That drift is as large as the differences, so the rates below prove little.

| Variant, 3,072 connections | Writes/s | p99, ms | Mean sync, ms |
|---|---|---|---|
| Reference | 136,626 | 52.7 | 1.8 |
| 24 recycled log segments, not 4 | 147,954 | 48.9 | 1.3 |
| No compaction | 159,157 | 46.8 | 1.1 |
| 4 batches in flight per partition, not 2 | 150,354 | 49.2 | 1.3 |
| Log writes at most 1 ms apart, not 3 (no effect, see below) | 154,131 | 47.4 | 1.4 |
| `GOGC=400`, generator included | 164,144 | 42.8 | 1.1 |
| 4 gateways | 155,021 | 45.8 | 1.1 |

The guess was the disk, since compaction reads 300 MB/s. It was wrong: a sync took under 2 ms of a write's 16. Threads
waited for a core 41% of the time while six cores were idle. The run also showed 700 syncs per second and node. The
spacing of log writes counted entries, and an entry is a batch of commits, so it had hardly applied. It now counts KiB too.

| Variant, 2,048 connections | Writes/s | p99, ms | Storage CPU per write, µs | Decision |
|---|---|---|---|---|
| Spacing by entries | 125,930 | 36.4 | 37 | Replaced |
| Reference: spacing by KiB | 121,186 | 36.1 | 31 | Kept for the CPU |
| Compaction reads of 128 KiB, not 512 | 129,652 | 32.1 | 33 | Kept |
| `GOGC=400` in the cluster | 146,192 | 26.2 | 29 | Not adopted: heaps grow up to 2.5 times as large, against the memory targets |
| Shares 8, 4, 6 in place of 10, 5, 8 | 145,697 | 28.2 | 30 | Kept as 8, 4, 8 |

## Key lookups

At 90,000 writes/s the key nodes used 4.7 cores, mostly in system calls and the scheduler: each small batch of lookups
costs a ReadIndex round with four followers. Spacing batches that are not full by 2 ms lowered that from 4.6 to 3.2
cores at 105,000 writes/s, but the later run had warmer key caches. In the closed loop on a fresh cluster it went from 4.2 to 3.6.

## Backups and rebuilds

The disk serves one queue. Two readers per exported partition, and backup files of 16 MiB synced at once, gave
small writes at 75,000/s a p99 of 100 to 240 ms and then 503s. Exports now share one read per node while syncs take over
2 ms, and repository files reach the disk 1 MiB at a time. The p99 became 39 and 51 ms beside a backup, and fell from 67
to 34 ms beside a rebuild. The two changes were not timed separately, and the p99 beside photos also fell from 57 to
20 ms between those virtual machines.

## Large reads

One goroutine decrypts a connection, so six bulk connections left half of the machine idle at 1,141 reads/s of 2 MiB
(1,724 on another virtual machine). Up to three connections per peer gave 1,720 in the next run. Reusing payload buffers
was not built then: zeroing them is 6% of a gateway's CPU. [Reading 2 MiB objects](large-reads.md) continues this.

## From 110,000 to 170,000 writes/s

A gateway's profile is flat. Its largest user-space items after the hashes are first accesses to a connection's stack and
buffers, which have left the caches during the commit. The open loop was limited by its tail, not by CPU; see
[garbage collection](heap-headroom.md) and the [generator's warm-up](load-generator.md). Single runs:

| Change | Result | Decision |
|---|---|---|
| 3,072 connections in the closed loop, not 2,048 | 206,000 writes/s against 159,000. A write takes 12 to 15 ms, mostly waiting for log writes that are 3 ms apart, so 2,048 connections cannot saturate the machine. | The scenario uses 3,072 |
| 4 batches in flight per partition, not 2 | 209,000 against 206,000, at equal CPU per write. At a round trip of 5 ms, 8 batches had a p99 of 54 against 59 ms. | Kept |
| A request waits on one channel until its batch is 50 ms old | `select` fell from 4.5% of a gateway's profile to under 2% | Kept |
| 11 cores per gateway, not 8, at 180,000/s | 75 against 69 µs per write. With 8, the gateways were about 80% busy and did not recover from a stall within 6 s. The run also changed the heap's headroom. | 10 |
| Gateways and storage nodes pinned to cores | 129,000 against 105,000 in the closed loop, but 113,000 against 128,000 in an open loop beside other jobs | Not adopted: `dev` does not own the machine |

About six cores stay idle even at a load average of 130, while threads wait in run queues for longer than they run.
Pinned cores were only 3 to 11% idle. The likely cause is this kernel's placement of waking threads: it boots with
`sched_vcpu_pack=15` and without halt polling.

At 206,000 writes/s the disk writes 880 MB/s and compaction reads 580, together over three quarters of its bandwidth.

## Runs of minutes

The headline is 125,000/s because 140,000/s did not repeat: its p99 was 199, 26 and 30 ms on one virtual machine, and it got
503s in three runs of three on another. 125,000/s also failed twice on a host that took 1.7 and 8 of the cores.

The first explanation was that the disk slows after 35 to 60 GB of writes. That was too simple. `fio` overwrote 6 GB of files at
1.95 GB/s for 215 GB without slowing. Only new files slow down, after 40 to 50 GB, to between 0.46 and 0.94 GB/s. A write cache
in the host is the likely reason.

The disk is not the whole cause either. One node in a run at 105,000/s, from samples of 3 s:

| Seconds | Log, MB/s | Packs and index written, MB/s | Read, MB/s | Index files, MB |
|---|---|---|---|---|
| 10 to 40 | 124 | 19 to 58 | 85 to 145 | 24 to 83 |
| 175 to 210 | 124 | 32 to 144 | 49 to 203 | 433 to 677 |

Each compaction of level 0 rewrites a base level that keeps growing, and it is not paced. Untried: a higher level 0 threshold,
which costs reads. That run also showed [an overload that did not end](admission-control.md#an-overload-that-did-not-end).
The runs of 300 s in the documentation predate that fix.

`fast-wave` had a p99 of 46 ms for 25 s, which hid its result for 300 s: 15% and 12% of the writes refused on two machines.
Admission control was the suspect, wrongly. On a busy host, 45 s without it gave 74,700 writes/s with timeouts, and 66,200 with it;
neither is near the 105,000 offered. A key follower wrote 11 GB in those 300 s, of which about 3 GB were its log.
