# Where the time goes at full size

**Questions that one machine cannot answer.** The [last large run](large-run-with-volumes.md) had a write p99 of 2.1 times the network's floor, and had no stage timings.

1. With 600 storage machines, 40 million users and 200,000 writes/s, in which stages does the time beyond the floor go?
2. Are the slowest requests slow because of a few machines, because of more work, or because they wait for others?
3. What breaks first at two and three times that rate?

On one machine all hops share 32 cores and one disk, and that disk sets the tail. A smaller cluster has larger batches on each link and a less busy key leader, so it does not answer 1 or 2.

## Before: commit c3bbc3f7

**Size.** No more than 500 machines were available, so the 600 storage nodes ran on 398: 36 record machines of 5 cores, and 564 blob nodes on 362 machines of 1 core.
48 gateways had 4 cores, 48 generators 2, and 5 key nodes 8. There were 40 million users with one note each, and 114 partitions. The key archive was on, and backups were off.
The load was that of [scale.md](../docs/scale.md), without faults, and for 120 s instead of 620. Every figure is from one run. No answer was wrong, and all 468,000 receipts verified.
[experiments/fullsize](../experiments/fullsize/README.md) has the method.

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
