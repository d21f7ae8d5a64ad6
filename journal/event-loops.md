# Event loops with pooled coroutines

**Rejected;** [loops with steps](request-cost.md) later won. These loops saved up to 9% of its CPU time below saturation, but they lowered the peak and let one
user's flood delay the others. `experiments/eventloops/eventloops.patch` has the whole implementation, with HTTPS, timeouts, drain, a simulated poller, tests and docs.
It applies to e72989ac. Only the trace's `socket` stage was kept.

## Problem

A gateway had one goroutine, a 16 KiB stack and 6 KiB of buffers for each connection. An open loop at 100,000 requests/s uses 16,384 connections, of which about a
tenth are busy. Each request therefore began on memory that had left every cache, made one `recv` that failed with `EAGAIN`, and was woken twice by Go's scheduler.
Each collection scanned all the stacks. A minimal prototype of notes took 32 to 34 µs for each request with goroutines, and 21 to 22 µs with event loops.

## Options

| Design | Result |
|---|---|
| Explicit start and finish steps for plain PUT and GET | An earlier prototype cut the gateway's CPU at saturation from 69–73 to 56–58 µs. It failed a PUT that met a split or a settings change, and skipped conditions, versions and expiry. Completing it means turning `Transact`, `LoadRecord` and their retries into state machines, or having two request paths. Not built. |
| The existing handler in pooled coroutines (`iter.Pull`) | Built and measured. There is one request path, and the handler's callees do not know about loops. The gain is smaller, because each request in flight still has its own stack. |

Three decisions inside that design:

- **Detaching moves the loop, not the request.** The loop continues on a new goroutine and leaves the old one to the request. Any goroutine can do that with one atomic
  swap, so the request's context detaches in `Done`, and a watchdog can detach a request that blocks elsewhere. A wait that nobody has thought of costs 10 to 20 ms, not a hang.
- **The loops share one epoll instance and one queue.** A connection that is bound to a loop waits whenever that loop's thread is preempted, and a batch's reply would wake
  every loop. Bound connections were not built, so what their cache affinity would gain is unknown.
- **Go's poller watches the epoll instance through a second one,** which is disarmed while the loops are busy. A sleeping loop then blocks no thread, and a packet for a
  busy gateway wakes nobody.

## Measurements

1b8fb238 against the loops on top of it, on an otherwise idle virtual machine of 32 cores: three alternating runs of `scripts/measure-request-cost.sh` on fresh clusters,
with 200,000 users for the app workload. The runs' CPUs waited for the host for 21, 6 and 5 s (goroutines) and for 34, 19 and 6 s (loops), so the last pair is the fairest.

| Load | Figure | Goroutines | Loops |
|---|---|---|---|
| App, 110,000 requests/s for 7 s | Gateway CPU for each request, µs | 123, 109, 108 | **100, 97, 100** |
| | Write p99, ms | 1,155, 22, 20 | 33, 19, 19 |
| App, closed loop of 6,144 for 4 s | Thousand requests/s | **158, 167, 164** | 134, 153, 159 |
| | Gateway CPU for each request, µs | 88, 85, 87 | 95, 87, 89 |
| One client for 2 s | Median write; read, ms | 1.6–1.9; 0.8–0.9 | 1.6–1.7; 0.8 |
| 32 clients for 2 s | Thousand requests/s | 15.3, 16.0, 15.4 | 14.0, 15.2, 15.0 |
| `abusive-user` on 8 cores | The others' p99 in the median second, ms | 18, 18, 25 | 131, 34, 32 |

The loops save about 9% of the gateway's CPU below saturation, where most connections are idle. They save nothing in a closed loop, in which every connection has a request
and so a stack, and its peak was 3% lower in the fairest pair. That is far from the 21 µs of the prototype. In a profile at saturation on 16 cores (63 µs), the socket's
write took 8.7 µs, its read and the poll 3.6, hashes and ciphers 8.4, clearing stacks after `runtime/secret` 2.8, the coroutine switches and batch waits 4.0, and
admission's shared counters 1.3. The rest is spread thinly over the layers. Counters for each loop were therefore not built.

With the batching of [rounds](rounds.md) underneath (e72989ac), on 16 cores of a busy machine at 65,000 requests/s, the loops took 78 and 84 µs and goroutines 92 and 82 µs.
That difference is within the noise.

## Why they lost

`abusive-user` must keep the others' p99 under 50 ms. In the median second it was 16, 18, 18 and 25 ms with goroutines on 1b8fb238. With loops it was 113, 131, 34 and 32 ms
there, and 109 and 91 ms on e72989ac, where goroutines gave 16 and 14 ms. The cause was not found. A likely one is that a request waits in the loops' queue twice, and
admission sees only the second wait. A second attempt should give admission the socket wait, and bind connections to loops.

## What gained nothing

These are single runs of 4 s on 16 cores of a busy machine, which resolve about 3 µs.

| Attempt | Gateway CPU for each request |
|---|---|
| Prefetching the next task's stack, exchange and connection | 66 µs with it and 63 without, at saturation. The prefetches took 1.3 µs, and the code after them was faster by about as much. |
| Polling every 0.5 ms instead of waking for each packet, from 48 requests in flight | 100.4 µs with it and 100.7 without, at 50,000 requests/s. The median write rose from 4.8 to 5.8 ms. This run had the prefetching too. |
| Batches of 16 tasks instead of 8, and a second loop from a backlog of 16 instead of 4 | 98.9 against 99.0 µs |

## Wrong guesses

- A watchdog of 2 ms seemed free. With it a lone client's median read took 0.49 ms instead of 0.44 to 0.46, on the busy machine. With 10 ms, on the idle one, no difference remained.
- The first version served resumed and new requests from separate queues. An overload would then wait in the sockets, where admission cannot see it, so they share one.
- `RefusalPacer` recognized a saturated CPU by the number of runnable goroutines, which the loops keep small. Its first replacement asked whether all loops had a backlog,
  and gave the `abusive-user` row above. Adding the queued tasks to the runnable goroutines did not repair that row.
