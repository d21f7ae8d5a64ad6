# K57 and K63: saturated processes, and refusals during an erasure wave

**Found by** the measurements in [admission control](admission-control.md), [the app workload](app-workload.md) and [the key service](key-service-speed.md).

**Questions for 32 cores.** Where does a saturated gateway lose its throughput? Does a wave cause refusals that the same load does not have without it?
The machine lost up to a quarter of its CPU time to other guests. Data directories were in memory, unless a row says otherwise.

## K57: open

A profile of a gateway with one core, at 73% of its peak, had 18,000 served and 5,000 refused writes a second. The write of a response rose from 25% to 33% of its time.
8,192 connections that wait for at most 2 s cannot be refused less often than that, and each refusal is a read and a write in the kernel.

| `gateway-cpu` on 16 cores, three runs | Served writes/s | Share of the peak | p99 of a 503 |
|---|---|---|---|
| Refusals are delayed by up to 2 s | 29,700; 23,500; 27,800 | 96% of a low peak; 56%; 69% | 2.1 s |
| Up to 6 s | 30,600; 33,400; 35,600 | 79%; 70%; 78% | 5.8 s |

The longer delay misses 90% too, and triples the wait for a 503, so it was not kept. The excess has to be dropped before it reaches a gateway's socket.

`storage-cpu` served 49 to 62% of its peak before the changes for [K56](K56-K62-K64-admission.md), and 54 to 75% after, in three runs each. Its generator had a backlog of up to 10 s. That loss was not traced.

`TestKnownIssueRefusalsOfManyConnectionsStarveASlowGateway` is expected to fail.

## K63: not caused by the wave

| Load | Refused writes with the wave | Without it |
|---|---|---|
| 150,000 writes/s of 1 KiB **on the disk**, 556 erasures/s, two runs | 1,333,000; 621,000 | 688,000; 1,412,000 |
| 150,000 writes/s of 256 bytes, 556 erasures/s, four runs | None | None in three runs, and 91,000 in one |
| Their write p99, ms | 623, 198, 49, 67 | 42, over 10,000, 209, 191 |
| 60,000 requests/s of the app workload, 14,000 erasures/s singly; in batches of 50 | None; none | None |
| Their write p99, ms | **537; 717** | 16 |

The refusals at 150,000 writes/s come without a wave too: the one disk stalled in its syncs, or the host took the cores. So nothing was changed, and there is no test.

At 25 times the customer's wave, the key nodes had 12 cores of their own. The slow requests waited in the gateways' sockets, and the generator, which verifies each receipt, took 5 of the other 20 cores instead of 2.
The gateways' own CPU time rose by 12 to 30%. Separate machines were not tried, and neither was the earlier run with 100 storage processes on 32 cores.

### Which stage waits: still open

Each row is one run. The real ones had 500 writes/s and a wave of 2,000/s on a machine with a load average of 55 to 80, which cannot measure the p99.

| Probe | Result |
|---|---|
| The simulation, with 1,000 writes/s to uncached users and 14,000 erasures/s in batches of 50 | A write p99 of 3.4 ms, against 3.3 without the wave. Work is free there, so this excludes only a wait in the protocol. |
| An execution trace of a key leader that kept up | Lookups were blocked for 0.11 s in all in 6 s. |
| Profiles of storage nodes and gateways, while 800 erasures/s were accepted | Fences and revocations were each under 2% of the CPU time. |
| The stages in that run, in which the key service fell behind for lack of CPU | The `key` stage was three quarters of the writes' time, and ca2231f3 beside it had the same. |

So the suspect is competition for cores. A starved leader may also lose its lease, after which each lookup waits for a ReadIndex behind the epochs; that is read from the code, not measured.
