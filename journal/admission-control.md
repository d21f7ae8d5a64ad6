# Admission control in the gateway

## Problem

At twice the peak load the excess must get quick 503s, yet a failover at 70% of peak must fail no request. Both look the same at first: requests in flight pile up.

## Options

The model is `admission_test.go`: a backend of 50,000 requests/s in steps of 1 ms.

| Option | Outcome |
|---|---|
| A fixed limit on requests in flight | Rejected on paper. A 1 s stall at 100,000/s needs 100,000 slots, and that many are a second of queueing under overload. |
| Refuse once the queue has exceeded throughput × 100 ms for 2 s | In the model, a 1 s stall at 70% load refused 10,710 requests while its queue was already draining. |
| The same, unless the queue is below 95% of its peak | No refusals in that model. On a real cluster offered 300,000 writes/s, of which it completed 99,000 to 184,000, there were no refusals either. The generator has 8,192 connections per gateway, about 100 ms of work, so the backlog stayed in the client. |
| 30 ms in place of 100 ms | A backend whose unloaded latency is above the target would be throttled down to the minimum limit, so the target became the larger of 30 ms and twice the unloaded latency. Sampling that latency at the onset of the load overestimated it (9,949 in flight against 1,500); it is now sampled only after a second with a short queue. A real run on a saturated machine still refused nothing. The likely cause: a noisy queue is usually below 95% of its peak. |
| 30 ms, for 3 s, unless the queue is below half of its peak | Chosen. The model keeps full throughput at twice the capacity, refuses nothing across a 1 s stall, and detects a fluctuating queue. |

The chosen setting is tested in the model and over HTTP with a blocked backend. On a real cluster offered 300,000 writes/s it completed 92,700/s, and 35,000 in the worst second: the limit followed each dip in throughput and deepened it. It now follows the highest throughput of about ten seconds. That gave 106,200/s and 86,000 in the worst second (single runs, with other changes between them).

## A failover that looked like an overload

On 600 nodes, 28,252 writes got a 503 exactly 3 s after the key leader was killed. The new leader was slow, so the queue had not halved by then. No threshold on the queue can tell that from an overload, because clients hold most of it. The counts can: after a stall, arrivals only catch up with their earlier rate. A persistent queue became an overload only if arrivals had gained 1 s on that rate, or completions had lost 2 s. In the model, a 1 s stall followed by 4 s below the offered rate and a slow catch-up refuses nothing.

That rule first missed a demand that rises gradually: the earlier rate had followed it up to the capacity, where a bounded connection pool holds the arrivals. `disk-overload` fell from 14,100 to 8,200 writes/s once the generator had a gradual warm-up. The earlier rate is now averaged over 1 s, not 0.5. The margin for arrivals is the size of the stall, if there was one, in place of 1 s. A queue of 30 s is an overload in any case.

## An overload that was not noticed

Runs at 300,000/s often refused nothing. A log of each interval showed why: the unloaded latency, taken by Little's law from a few requests, was 49 ms, so the limit was above the generator's connection count.

| Estimate of the unloaded latency | Outcome |
|---|---|
| Mean of the last 1,024 requests that found a short queue | 57 ms on one gateway, which refused nothing. Thousands of new connections slow even the first requests. |
| Lowest of the last ten samples of such requests | 5 ms, and refusals began after 3 s. Chosen. The model also accepts a sudden load on a backend that is 200 ms away. |

One interval below the limit also restarted the 3 s. It now only counts against them.

## Refusals starve a busy gateway

A refusal precedes authentication, but its HTTP round trip costs about 28 µs against a write's 60, mostly in the kernel. At twice a gateway's own capacity, refusing the whole excess leaves under a fifth of the throughput. Single runs at 300,000/s, with 8 cores per gateway and a closed-loop peak of 206,000:

| Limit | Writes/s | 503s/s | p99 of a 503 from its send time | Wait in the generator |
|---|---|---|---|---|
| 30 ms of work | 73,000, and 47,000 in the worst second | 226,000 | 86 ms | 1.2 s, not shrinking |
| Raised while the CPU is saturated and over one request in nine is refused (chosen) | 174,000 | 26,000 | 45 ms | Until the timeout |

Neither answers 300,000 requests a second promptly, because the generator needs 9 of the same cores. Throughput was preferred. Where storage is the bottleneck the gateway has spare CPU, and the whole excess gets its 503 at once.

## An overload that did not end

In a run of 210 s at 105,000 writes/s, a dip of 5 s was followed by 75 s in which about 3% of the writes were refused. Before and after, the cluster served all of them at the same median of 30 ms. A limit of 30 ms of work is exceeded by every fluctuation of such a backend, and each refusal postponed the end of the overload.

The limit now grows to 100 ms of work while few requests are refused. The first version judged "few" in each interval of 100 ms, and gained nothing in the model (576,400 refusals against 593,400), because an interval with a pause has many. A moving average gives none.

On a real cluster at 75,000 writes/s, all storage nodes were stopped for 4 s and then for 50 ms of every 210. Three alternating runs, the last on a very busy host:

| | Refusals in the last 20 s of 35 |
|---|---|
| Before | 235,868; 266,527; 491,204 |
| After | 0; 0; 118,812 |

The cost is that a slight but real overload queues for 100 ms, not 30. `disk-overload` in the same runs kept 115%, 48% and 76% of its peak before, and 91%, 42% and 42% after. The low results are about 580 MB/s of values, the rate of [the slowed disk](write-path.md#runs-of-minutes), so these runs cannot show whether the change costs throughput there.

### Longer pauses

With pauses of 150 ms in every 510, an independent run refused nothing without an earlier overload, and 25% after one. Ending the overload when a quarter of the samples find a short queue cut the model's refusals from 1,473,792 to 290,627, and no further, probably because the overload began again.

The rule that was kept comes from CoDel: a queue that drains at least once a second is not a standing one. Such a queue starts no overload. During an overload it shows that the limit leaves the backend idle, so each interval with a refusal raises the limit. The model then refuses nothing in 5 minutes, against 3.7 million. In a real overload with the same pauses it completes over 99% of the capacity, against 85%.

Three alternating runs of 3ff1a1a and 2bb50b2, the first pair on a busy host:

| Scenario | Before | After |
|---|---|---|
| `overload-recovery`: refusals in the last 20 s | 393,150; 359,109; 358,586 | 0; 0; 0 |
| `overload`, 15 s: writes/s | 84,885; 179,803; 178,276 | 166,212; 185,349; 178,640 |
| The same: refusals of 4.5 million requests | 166,273; 100,504; 91,640 | 48,822; 53,541; 15,995 |
| `disk-overload`, 15 s: share of the peak | 108%; 95%; 104% | 113%; 102%; 109% |

A gateway without spare CPU now refuses even less of the excess, which waits in the generator. The peaks of `disk-overload` were only 9,100 to 11,000 writes/s here, after the other two scenarios had used the disk.

## Limits

The gateway sees only requests that have been sent: a client with fewer connections than the limit queues in its own pool and gets no 503.

## One partition or one user

The limit covers all partitions together. With a tenth of the requests going to partitions without a majority, those requests held most slots, and 8 to 41% of the others got 503.

A limiter for each partition was not built: it needs the bucket's partition, and so a key lookup, before admission. Instead the storage client fails unsent batches of a
partition that has not answered for 2 s, while 512 requests are pending. A failover takes under 1 s, so it still fails no request. A bucket gets a slot only while it holds
fewer than remain free, which leaves half of the slots to the others.

## A partition that is slow, not dead

The rule above also caught a partition that answered at half the offered rate, but badly: its queue grew to 2 s, was failed as a whole, and grew again. In the model of
`stall_test.go`, at 1,000 requests/s, between 424 and 3,564 requests were pending.

| After a stall | Pending requests |
|---|---|
| Admit 50 ms of requests, until one batch is answered within 100 ms | Up to 2,009. The stall's own refusals had emptied the queue, so the next answer was quick and ended the limit. |
| Admit 25 ms, double that when the partition falls idle, and end after 1 s without a refusal (chosen) | At most 300, at over 99% of the capacity |

A copy of the gateway's adaptive limiter for each partition was rejected on paper, because it cannot take back requests that it has admitted. The next section revises that.

## One queue type

The sections above left two mechanisms: the gateway's limiter with 18 constants, and the stall and backlog rules with 4. The latter never started behind a connection pool
so small that no request waited for 2 s, counted a write of 64 KiB like one of 100 bytes, and knew no users.

`admission.Queue` now serves both levels. Its signal is CoDel's, the lowest delay of the last second. One feedback term moves the limit until that delay meets the target,
which replaced three rules for extra latency (jitter, pauses and CPU), the moving averages and the capacity's decay. The count rule that tells a failover from an overload
was kept. The objection above needed one loop: a refusal fails the batches that are still unsent after 500 ms.

| Wrong guess | Evidence | Change |
|---|---|---|
| The lowest mean latency of an interval is the base latency | In a model that is overloaded from its first millisecond, 2,500 requests were in flight against a bound of 1,500. | Requests that found a short queue are sampled separately again. |
| Every released request is throughput | The 2,000 failed requests of a dead partition raised its limit, and up to 6,899 were pending against a bound of 512. | Transient errors do not count. |
| A dead partition can keep its minimum of 64 | On real processes the p99 of a 503 was 508 ms in the median second: those 64 waited until they were failed. | One request at a time while nothing completes. |
| One sample of the run queue shows CPU saturation | With slow disks and idle cores, 503s were delayed: p99 492 ms, against 7 ms before the redesign. Probably each answered batch filled the run queue for a moment. | The majority of five samples. |

### Delay the refusals, not the admitted requests

A saturated gateway used to raise its limit until it refused one request in nine, so every user waited behind a flood. With one user on 8,192 connections, the others'
p99 was 237 ms in the median second, and 93% of their writes took over 50 ms. Delaying the refusals instead takes the flood's connections off the CPU: 86 ms and 10% in the
first run of that design. The flooding user's own throughput fell from 47,900 to 28,700 writes/s. These are single runs on 8 cores of a busy machine.

Half of the gateway's 1,024 requests still kept the CPU saturated, and what the flood had queued before the limit began caused 178 refusals of other users. With a share of
an eighth, and that surplus left out of the others' count, their p99 fell from 76 to 18 ms in the median second and none was refused. The two changes were measured together.

At twice the CPU's peak neither design gives quick 503s: the old one served 90% of its peak and the new one 89%, and in both the excess timed out in the generator.

### A delayed link was taken for an overload

The first large run with these queues refused 55,006 requests while one record node's link was delayed by 100 ms. The build before them had refused none.
A longer round trip makes a partition's queue stand, and any excess of arrivals then counted as risen demand, even the workload's half-second burst. The limit that followed
was computed for the former latency. In the model, delays of 100 to 400 ms with such bursts refused 44 to 80% of the requests, and none once an excess of 0.75 s was allowed.
That this was the cause in the large run is inferred, since the run was not repeated. A delay that lasts over 30 s still causes refusals until the base latency has adapted.

## Measured queues in place of latency

Everything above judged by latency, which cannot tell a queue from a slower resource ([LOAD-7](LOAD-7-latency-step.md)). The gateway's own queue was in its sockets, where admission did not
see it ([the full-size run](time-at-full-size.md)), and a stall of 2 s made it refuse the clients' whole backlog.

| Option | Outcome |
|---|---|
| Storage reports its queue time | Not built. With group commit a write waits for one sync, whether the disk is slow to answer or out of bandwidth. |
| The log times a small sync now and then | Not built. On a shared device that sync waits behind others, and the followers' figures would have to reach the gateway. |
| **A window in the gateway, and a trial that holds requests instead of refusing them** | Chosen. The excess waits where it can be measured, ordered and dropped, and the experiment costs only latency. |
| **The kernel's arrival time for the gateway's CPU** | Chosen. It deleted the sampling of the run queue, and the tracking of stalled partitions. |

The count rule that tells a stall from an overload was kept, because a bounded connection pool hides the backlog from every queue.

### Results

`scripts/benchmark-overload.sh`, with the four scenarios side by side on 8 cores each of a quiet machine, three alternating runs. "After" is 4c56daf5. Each cell has the share of the
peak, and the p99 in ms of served writes in the median second, from 5 s after the start. The peak itself varied from 25,000 to 42,000 writes/s with the host, which blurs the first row.

| Scenario | Before | After |
|---|---|---|
| `gateway-cpu` | 81%, 338; 79%, 305; 52%, 309 | 59%, 225; 61%, 140; 102%, 136 |
| `storage-cpu` | 122%, 2,408; 148%, 3,129; 98%, 10,093 | 103%, 4,129; 140%, 4,293; 136%, 2,245 |
| `disk` | 95%, 274; 94%, 283; 95%, 270 | 90%, 259; 90%, 276; 92%, 272 |
| `disk`: receipt p99 | 3,260; 3,523; 3,441 | 1,294; 1,524; 1,384 |
| `stall` of 2.5 s, twice: refusals, with those after the fault | 127,000; 108,000; 197,000 | 14,000; 9,400; 7,900 |

On 8 cores `storage-cpu` saturated the gateways too. They delayed their refusals, which exhausted the generator's connections, whose backlog then kept them saturated. Refusals are no longer delayed while
storage refuses. The remaining refusals of `stall` came when one partition resumed before the others, which then seemed dead. After both fixes, single runs on 16 cores of a busy machine gave
102% at 205 ms, and no refusal. They were not repeated on 8 cores.

| Simulation | Before | After |
|---|---|---|
| All disks stall for 3 s | 1,363 of 3,500 refused | None |
| Sync time rises to 700 ms in 36 s | 8,260 of 22,237 refused, p99 2.8 s | None, p99 4.4 to 6.7 s |
| Twice the disks' capacity | p99 265 ms | p99 112 to 179 ms |

### Wrong guesses

| Guess | Evidence | Change |
|---|---|---|
| A window may close whenever the latency is high | After a stall, 48 windows shared the capacity equally, and the busy queues fell behind and refused. | It closes only if one stall does not explain the backlog. |
| Multiplicative rounds converge | On a throttled disk the windows swung between 1 and 120, with a trial every second and a served p99 of 909 ms. | Little's law on a smoothed throughput: 178 ms. |
| A trial may start from the known base latency | Each trial then measured the previous one's queue, and the base rose from 400 to 750 ms. | Every trial sends 25 ms of work. |
| A loaded partition needs 1.5 times its base latency | In the simulation a write took up to three syncs, and 4,007 were refused. | 2.5 times |
| An empty queue shows an idle resource | Noise raised the allowed wait to 150 ms. | The window must be half empty and the latency low. It still reaches 200 ms on a throttled disk. |
| Each queue can judge by its own counts | With one exhausted pool for all partitions, a queue that got more than its usual share waited 5 s and refused nothing. | Queues share whether they are overloaded. |
| A trial always ends | The disks of a slow partition were saturated by other partitions' followers, and its requests waited 5 s for 13 s. | A wait of 2 s beside a fast partition is an overload. |
| The socket's wait is the gateway's alone | An independent tester got 503s from an idle gateway with slow heads and with pipelining. | Neither counts now. |

### What stands in the way

- **Gateway CPU.** Refusing costs about half a write, so at twice the peak the excess cannot even be refused in time. With 16,384 connections and the longest delay of 2 s, refusals are still a quarter of the responses.
  The first seconds, in which thousands of connections open and nothing is refused yet, already serve only 45 to 71% of the peak.
- **Throttled disks** pause for 100 ms at a time. A closed loop of 512 has a p99 of 200 to 227 ms on them, and a shorter queue leaves them idle.
- **One user's flood** that keeps the CPU's queue under 30 ms is no overload. The others then have its latency: a p99 of 75 to 136 ms, against 18 ms under the old limit.

## A descheduled gateway refused a closed loop

At full size, a gateway that lost 60% of its CPU refused five requests for each that it served to 512 connections, for five minutes. Stopping a gateway of one core for 20 to 120 ms
after every 4 to 12 ms gave the same pattern, and a log of its queues gave the cause: **the window of key lookups had shrunk to 1**. A window is throughput times target latency, so it shrinks
in every interval while the latency exceeds the target. A trial should find that latency to be no queue, but one lucky sample made the base latency 3 ms. The refusals counted as those of
saturated storage, and so were not delayed. The windows of partitions collapsed likewise, later.

| Change | Its own gain, in a model |
|---|---|
| The window of lookups is at least 1,024 | 58,586 refusals become none. |
| The mean wait in a socket counts like a round trip, up to 100 ms | 110,490 refusals of 120,000 requests become none. |
| The CPU gate needs over 768 outstanding requests | 23,054 refusals a minute of 512 connections become none. |
| It allows the time to serve 256 requests | A descheduled gateway serves over 85% of its capacity, against 79%. |
| `retryLoopDetector` | 1,056,570 refusals a minute become none. An open loop above three times the capacity pays with up to 4 slow seconds a minute. |
| Over three refusals of storage for each served request are delayed | Not measured alone. |

The last four came first, from wrong guesses about the cause. On real processes they left 34,000 to 41,000 refusals, and the detector was never seen to act, because a collapsed window has no throughput.

| Real processes, 44 s, of which 40 s throttled | Before: refusals, writes/s | After |
|---|---|---|
| 512 connections, and 512 more for 12 s | 21,126, 1,321. Another run had no refusal, and one of 55 s had 99,758. | 0, 1,823 |
| 1,024 connections | 35,777, 1,454 | 0, 1,846 |

"After" is a single run. The CPU gate can still refuse a closed loop of over 768 connections: without the second change it refused 15% at 1,024, and 42% at 2,048.

### What trials cost against the earlier limiter

| Model | Earlier test's bound | Now |
|---|---|---|
| Work in flight at twice the capacity | 30 ms | 79 ms: the window and the wait |
| Demand that rises by 20% or 2% of the capacity a second is an overload after | 8 s, 33 s | 12.8 s, 35 s |
| First refusal at twice the capacity behind a link of 0.1, 0.4, 0.7, 1.2 or 1.8 s | 4 s | 3.2, 7.3, 11.6, 14 and 16.1 s. The last two are an overload after 20 and 39 s. |
| The same at four times the capacity behind a known round trip of 1.2 s | 5 s | 12.3 s, and an overload after 26 s, with a p99 of up to 17 s |
| A latency of 200 ms that is no round trip, at exactly the capacity | No refusal | 99,282 of 3 million refused, and each trial delays requests by 1 to 1.8 s |

A trial's requests wait behind all that the open window has let through. Treating a wait of 2 s beyond the latency as a long queue gained at most 4 s, and was dropped.

## Pauses, and the start and end of refusals

A run at full size refused 1.3% of the writes without any fault, after 100 to 140 ms. Their record nodes were 55% busy, but lost their CPU for 100 to 300 ms at a time.
A model with such pauses refused nothing at a latency of 5 ms, and up to 97% at 25 to 40 ms, which is that network's. There were two causes:

- A queue counted as drained only below a third of the target latency, which is less than such a base latency. The allowed wait therefore stayed at 30 ms.
- The window is the mean throughput, pauses included, times the target latency. It shrinks without end unless the share of time without a pause exceeds base / target.

A latency within a quarter of the base now counts as drained, up to a base of 50 ms: a higher one may be a queue, and gave a p99 of 549 ms in one model. During an overload, an interval with that latency also raises the throughput estimate at once.
Doing the latter without an overload made three cases of `TestStallsThatCanBeWorkedOffRefuseNothing` refuse, all with group commit.

| Model, refused share: latency, mean time between pauses, earlier overload | Before | After |
|---|---|---|
| 25 ms, 500 ms, yes | 24% | None |
| 40 ms, 500 ms, yes | 26% | 0.2% |
| 25 ms, 200 ms, no; yes | 7%; 80% | 1%; 5% |
| 40 ms, 200 ms, no; yes | 61%; 97% | **27%; 43%** |

That this was the cause at full size is inferred; the run was not repeated. The last row remains: a resource that pauses for half of the time needs a larger window than the target allows.

Logs of the CPU gate on real processes led to four more changes:

| Change | Its own gain, in a model |
|---|---|
| The delay of refusals starts at the wait in the sockets, not at 1 ms. A gateway had served nothing for 1.5 s while the delay rose. | 88% of the capacity in the first 5 s, against 76% (both with a longest delay of 4 s) |
| A lasting drain raises the gate's allowed wait while refusals are still delayed, up to 120 ms. Counting every drain raised the p99 of a real overload to 110 to 163 ms. | At half load with pauses of 50 ms, 65,000 refusals in the 30 s after an overload become none. |
| While storage refuses, the gate allows 500 ms, and overdue requests count as storage's refusals. | With 10% of the CPU to spare, the clients' backlog ends after 8 s; before, it never did. A gateway that cannot refuse the whole excess now serves 100% at 450 to 550 ms, instead of 86% at 250 ms. |
| A longest delay of 4 s instead of 2 s | 89% against 82%. **Reverted:** real processes showed no gain, and each 503 pays. |

**Real processes did not confirm these gains.** Four scenarios ran side by side on 8 cores each of an otherwise idle machine, whose host took 1.5% of its CPU time. "After" has the four changes of the gate, and not those for pauses.
Each run has the share of the peak, and the p99 in ms of served writes in the median second. The peaks varied from 15,000 to 30,000 and from 28,000 to 46,000 writes/s.

| Scenario | Before | After |
|---|---|---|
| `gateway-cpu`, first 5 s | 46%, 840; 46%, 606 | 63%, 179; 45%, 169; 50%, 158 |
| `gateway-cpu`, from then on | 61%, 186; 56%, 127 | 80%, 158; 46%, 144; 59%, 123 |
| `storage-cpu` | 150%, 1,147; 62%, 268 | 153%, 332; 115%, 7,471; 96%, 1,122 |
| `storage-cpu`: refusals a second, 2 to 5 s after the end | 0; 8,720 | 9; 6,126; 6,719 |
| `disk` | | 95%, 231; 92%, 328 |

### What stands in the way

- **Storage CPU.** Nothing is refused for the first 2 to 3 s, because an overload then still looks like a failover. The backlog stays in the generator, counts toward the latency, and ends only as fast as the gateways have CPU to refuse it.
  Here they share 7 cores with the generator and the key nodes. The refusals after the end come from the CPU gate in logs of a busy machine; on the idle one their source was not logged.
- **Gateway CPU.** Refusals explain a loss of about a fifth. The rest, at the higher peaks, was not profiled.
- **Rising demand** is still an overload only after 13 and 35 s. A full connection pool holds the arrivals at the capacity, 7% above their earlier rate, so the allowance for bursts takes 11 s to use up.
- **Slow links** still take 7 to 16 s. At 700 ms the latency needs 3.5 s to pass its target, the trial waits 5.5 s behind what the open window has admitted, and the new window needs 2 s to fill.
- The 3% of refusals at a latency of 200 ms and exactly the capacity were not measured again. No spare capacity works off a trial's delay there.

## Overload and slow clients before the tuning for 0.6.0

Each row is one run of `SHREDSTORE_DEV_FLAGS="--key-nodes 3" scripts/benchmark-overload.sh SCENARIO`, on 16 cores of a machine with other work. The load is writes without retries, on 8,192 connections
for each generator. Figures cover 5 to 15 s after the start of the fault, and latency runs from the scheduled send time. A p99 is given for the median second and the worst one.

| Scenario | Served | p99 of served writes, ms | p99 of a 503, ms |
|---|---|---|---|
| `gateway-cpu`: twice the peak of two gateways with one core each | 32,648/s, **79%** of the peak | 120; 187 | 2,032; 2,040 |
| `storage-cpu`: twice the peak of storage nodes on one core | 32,709/s, 102% | 205; **375** | 5; 213 |
| `disk`: twice the peak of disks that write 20 MB/s | 4,379/s, 94% | 213; **356** | 4; 205 |
| `slow-disk`: all disks slow to half of what the load needs | 4,312/s, 96% | **315**; **442** | 166; 289 |
| `stall`: all storage nodes stop twice for 2.5 s, at 70% of the peak | All 74,500/s | Up to 2,769 | None |
| `dead-partition`: 6 of 12 partitions lose their majority | 2,464 of 5,000/s | 10; **3,146**, as they resume | 3; 7 |
| `slow-partition`: 2 of 6 nodes write 1.6 MB/s | 3,677 of 5,000/s | **1,376**; **2,638** | 494; 1,147 |
| `abusive-user`: one more user floods on 8,192 connections | All 5,000/s of the others | 75; 105 | None for the others |

Bold figures miss the targets of 90% and 250 ms. In the first 3 s of an overload, requests wait for up to about 2 s, and a few new connections to a saturated gateway for 10 s. Two seconds after it, the p99
was under 100 ms again, and under 0.3% of the requests were refused. Receipts had a p99 of 1.0 to 1.3 s at twice the peak.

A gateway cannot even refuse twice its peak, so most of the excess waits for a connection. In `gateway-cpu` the generator drops it after 50 ms (`bench --queue-timeout`), as a load balancer can. Add gateways before they saturate.

`taskset -c 0-7 go test ./test/gateway -run none -bench SlowClients/400KiB -benchtime 1x` runs 4,000 uploads and 4,000 downloads of 400 KiB at 20 KB/s on one gateway.
In one run on the same machine, at a load average of 60, all finished and the gateway peaked at 2,403 MiB. Another client had no failure. Its p99 was 17 ms for writing a
note and 5 ms for reading one, and 40 and 34 ms for a photo of 2 MiB. Larger photos need more memory, because each upload holds up to a chunk.
