# Where the time goes at full size

**Questions that one machine cannot answer.** The [last large run](large-run-with-volumes.md) had a write p99 of 2.1 times the network's floor, and had no stage timings.

1. With 600 storage machines, 40 million users and 200,000 writes/s, in which stages does the time beyond the floor go?
2. Are the slowest requests slow because of a few machines, because of more work, or because they wait for others?
3. What breaks first at two and three times that rate?

On one machine all hops share 32 cores and one disk, and that disk sets the tail. A smaller cluster has larger batches on each link and a less busy key leader, so it does not answer 1 or 2.

## Before: commit c3bbc3f7

**Size.** No more than 500 machines were available, so the 600 storage nodes ran on 398: 36 record machines of 5 cores, and 564 blob nodes on 362 machines of 1 core.
48 gateways had 4 cores, 48 generators 2, and 5 key nodes 8. There were 40 million users with one note each, and 114 partitions. The key archive was on, and backups were off.
The load was that of [the run of 0.4.0](scale-0.4.0.md), without faults, and for 120 s instead of 620. Every figure is from one run. No answer was wrong, and all 468,000 receipts verified.
`experiments/fullsize` has the method.

**The hosts were busy.** Other guests took a median of 9 to 13% of a machine's CPU time, and 40% or more from a tenth of the gateways and record machines. The floor's p99 was 277 ms,
against 51 ms in the earlier run, so the two runs do not compare releases.

| Phase | Limit, and how it is counted | Half; 90%; last | Up to the 90%: computing, sending, disk, waiting | Why the last were last |
|---|---|---|---|---|
| Create 40 million users | 127 s: the key leader's measured CPU time over its 8 cores | 249; 249; 249 s | Key leader: 51% computing, 9% sending, disk 8% busy. All other machines wait for it. | No tail: every generator waits in one queue |
| Write one note each | 55 s: 40 million key lookups at the 726,000/s measured earlier | 114; 128; 145 s | Gateways 27% computing, 21% sending; record nodes 24%, 18%, disk 17%; key leader 44%, 15%. The rest waits for round trips. | Slower machines: the last two generators lost 34 and 60% of their CPU time, and one had a gateway that lost 67% |
| A write, at 196,700/s | 18 ms typical and 277 ms for the slowest 1%: the bare relay beside the load | **44 ms typical, 721 ms for the slowest 1%** (2.4 and 2.6 times the limit). The generators' p99: 520; 1,303 ms; over 1% refused | Gateways 31% computing, 25% sending; record nodes 26%, 17%, disk 16%. A request computes for about 1 ms and waits for the rest: see the stages. | Slower machines: six gateways of 48 had 98% of the traced requests above 200 ms. Five lost 41 to 54% of their CPU time; the sixth needed 1.5 times the CPU of the median one and was 80% busy |
| A read, at 184,300/s | The same, since a read confirms its leader | 39 ms; 688 ms | The same | The same |
| A receipt, at 3,530/s | Not counted | 2.0 s; 4.5 s | Key leader 44% computing, 16% sending, disk 17%; followers 13%, 6%, 22% | Not traced. Each generator examined had the same p99, so the cause is in the key service |
| Read back 960,000 objects | Not counted | 2.3; 3.1; 3.4 s | | |

"Computing" is the node's process, system calls included. "Sending" is all other busy time of the machine, which is the tunnel and the kernel's network stack. Both are medians of the machines.

| Stage | Mean of all requests, ms | Mean of the traces above 200 ms | What it waits for |
|---|---|---|---|
| `socket` | 5.4 | 120 | A core of the gateway |
| `key` | 3.8 | 13 | 11.6% of the requests miss the key cache, and wait 32 ms |
| `batch` | 5.5 | 20 | The gateway's pacing |
| `network` | 19.2 | 110 | One round trip, for which TCP estimates 6 to 8 ms; the reply's round; the gateway's cores again |
| `raft` | 9.8 | 11 | One round trip and its rounds |
| `sync` | 4.6 (9.6 for a write) | 5 | The next round, since the disks were 84% idle |
| `reply` | 2.0 | 15 | A core of the gateway |
| `gateway`, `queue`, `apply`, `read` | 1.1 | 4 | Computing |

The traces are the latest 8,000 above 70 ms, every 10 s, so they are a sample of moments. They hold only 10 requests above 700 ms, all from three of those six gateways, with 471 ms in `socket`.

### Beyond the customer's rate

30 s each, with 2 million users and 556 erasures/s. No answer was wrong.

| Offered writes/s | Served | Write p50 | Refused or failed | Gateways busy; record nodes | Receipt p99 |
|---|---|---|---|---|---|
| 200,000, 40 million users, no wave | 203,300 with the bursts | 46 ms | 0.5% | 54%; 40% | |
| 400,000 | 368,600 | 166 ms | 5.8% | 74%; 51% | 2.6 s |
| 600,000 | 426,300 | 4.7 s | 20% | 82%; 56% | 16 s |

The gateways' CPU breaks first. Their queue is in the sockets, where admission did not see it: a 503 took a median of 1.0 to 1.2 s.

### What the table asks for

- **The typical request waits,** and much of that is the product's own pacing. A gateway sent 70,000 segments/s, the tunnel's included, for 8,700 requests/s, so the pacing merged little. Coordination must change.
- **The tail is a few slow gateways,** so their work must move. They did fail `/readyz` on and off, but the generator ignored that, unlike the shipped HAProxy. This run therefore overstates the tail behind HAProxy.
- **The limit on the rate is the gateways' CPU,** 140 µs for a request before the tunnel, so each must do less.

I had expected the key lookups to set the tail, as the earlier run guessed. They are 8% of the mean and 4% of the slow requests' time.

## After: commit 094a8eb5

**Questions.** Did shorter rounds, event loops, admission by queues and routing around slow gateways move the typical request and the tail toward the floor, although they send more packets?
Does the continuous backup keep its minute with 40 million users? One machine has shown neither.

**Differences.** The machines were new ones, and about as busy. Twelve of them were a MinIO repository, so the 600 storage nodes had 386. The continuous backup was on in the main run.
The generator followed `/readyz` with HAProxy's bounded load, and the preload had **warmed the key caches**. All changes were made together, and each figure is from one run, so only ratios to the floor compare.

| Phase | Limit | Half; 90%; last | Before | Why the last were last |
|---|---|---|---|---|
| Create 40 million users | As before | 320; 321; 321 s | 249; 249; 249 s | No tail. [One machine shows no slowdown](#the-two-regressions-on-one-machine) |
| Write one note each | 55 s | 111; 151; **350 s** | 114; 128; 145 s | Users were now bound to gateways. One lost 60% of its CPU time, and gave 2.3 million 503s to a closed loop of 512 connections |
| Full backup, 67 GiB | Not counted | 244 s in all | | The repository: for the first minute all traffic passed through one of its machines |
| A write, at 199,500/s | 20 ms typical, 161 ms for the slowest 1% | **35 ms; 367 ms (1.7 and 2.3 times the limit).** The generators' p99: 240; 565 ms; over 1% refused | 2.4 and 2.6 times | Slower machines: three gateways, which lost 16 to 45% of their CPU time, had 68% of the traces above 200 ms |
| A read, at 187,100/s | The same | 32 ms; 322 ms | 39; 688 ms | The same, and one record node with slow reads |
| A receipt, at 3,600/s | Not counted | 1.1 s; 2.2 s | 2.0; 4.5 s | Not traced |
| A sign-up | Not counted | 101 ms; 363 ms | 214; 705 ms | Not traced |
| Read back 960,000 objects | Not counted | 3.3; 4.4; 4.5 s | 2.3; 3.1; 3.4 s | |

| In the main run | Computing | Sending | Disk busy | TCP segments/s |
|---|---|---|---|---|
| Gateway | 27% (was 31) | 25% (25) | | 73,000 (70,000) |
| Record node | 31% (26) | 22% (17) | 22% (16) | 59,000 (45,000) |
| Key leader | 45% (44) | 18% (16) | | 119,000 (130,000) |

| Stage | Mean, ms | Before | Traces above 200 ms |
|---|---|---|---|
| `socket` | 2.8 | 5.4 | 90 |
| `key` | 0.3; 1.8% of the requests wait | 3.8; 11.6% | 3 |
| `batch` | 4.0 | 5.5 | 32 |
| `network` | 12.5 | 19.2 | 65 |
| `raft` | 8.9 | 9.8 | 19 |
| `sync` | 2.1 | 4.6 | 5 |
| `reply` | 1.6 | 2.0 | 18 |
| The others | 0.9 | 1.1 | 22 |

No answer of the main run was wrong, all 468,000 receipts verified, and 0.2% of the writes got 503. The continuous backup needed about a minute to catch up with the five minutes since the full one.
In nine samples after that, the recovery point was 15 to 30 s old, and the repository's disks wrote 220 MB/s. No restore was run.

| Offered writes/s | Served (before) | Write p50 | Refused or failed | Gateways busy | Receipt p99 |
|---|---|---|---|---|---|
| 200,000, no wave, no backup | 201,900 (203,300) | 40 ms | **1.4%** (0.5%) | | |
| 400,000 | 388,000 (368,600) | 84 ms | 2.0% (5.8%) | 68% | 1.5 s |
| 600,000 | 444,600 (426,300) | 4.3 s | 18% (20%) | 78% | 2.3 s |

- **The new admission refused more at the normal rate.** Two record nodes were slow during the first row, and the median refusal took 21 ms.
- **One photo upload at 600,000 writes/s got 400 `RequestTimeout`,** which the generator counts as a wrong answer. Whether its own machine or the gateway had stalled is unknown.
- The three mirrors of the key archive awaited a new base for at least three minutes after the bulk creation. The repository's archive was current.
- A further run beside the backup is void. I started it before four generators had finished their preload, and they rightly missed the notes that they had yet to write. The later runs missed none.

### The two regressions, on one machine

Both were examined by counts, because the machine's load average was 80 to 300.

**Creating users costs no more CPU.** One run of each:

| CPU seconds | c3bbc3f7 | 094a8eb5 | 36198394 |
|---|---|---|---|
| 1 million users in a `dev` cluster with the key archive and its mirrors: the leader; a follower | 27.7; 6.6 | 26.4; 6.3 | 26.8; 6.5 |
| 10 million users in one member (`BenchmarkCreateUsers`), both builds at the same time | 220 | 223 | |

The first guess, four times as many bases of the key archive, was wrong: that change came after both runs. The creation is serial on one leader, and these machines differ in speed by up to a factor of two,
so the other leader machine remains the likely cause. That is not proved, and neither the mirrors' bases nor a real network were in these runs.

**The packets come from the shorter rounds** of 9b2d36ff, which [trade them for latency](waits-between-machines.md#rounds) and had 45% more on a quieter machine. With `experiments/delayline`, 12 gateways and 8,700 requests/s,
that commit alone took the storage nodes' segments with data from 1.41 and 1.16 for each request to 1.58 and 1.42. The two ends, c3bbc3f7 and 094a8eb5, had 1.26 and 1.22 in one run each.
All of these runs were starved of CPU, which merges packets, so they agree with the earlier measurement only in direction and exclude no second cause. The second run at full size also sent its continuous backup.

### What stands in the way

- **The network and the hosts.** Three round trips of 6 to 7 ms are the floor's 20 ms, and its p99 of 161 ms is already three times the target. These machines cannot show 50 ms.
- **The typical write is within twice the limit.** What remains above it is `batch`, `socket`, `sync` and `reply`, 10 ms together. Removing the pacing costs packets, of which a record node already sends a third more.
- **The tail is still a few slow gateways.** A bound on the requests in flight moves load only once a queue exists, and a gateway with over 1% of the requests sets the p99. Repeating a slow read on another gateway would need the load balancer or the client; that was not built.
- **The rate** ends near 440,000 writes/s on 192 gateway cores, of which the tunnel and other guests take about as much as the gateways.
