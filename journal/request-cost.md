# The cost of a request, and event loops with steps

## Problem

A request of the app workload took 117 µs of CPU in a closed loop, generator included. The target is 95, and the floor about 75. The gateway took 64 of
them, and the roofline prototype (`experiments/roofline/store`) 21. [Event loops with coroutines](event-loops.md) had lost.

## Method

16 cores of a shared Xeon at 2.1 GHz, the default shape on tmpfs, 50,000 users, the half-scale app workload, and 3,072 connections in a closed loop for 6 s.
The machine's speed drifts by a fifth, so each change's own gain comes from **one cluster whose two gateways run different builds** at the same moment.
Two equal builds differed by 0.6%. Each such figure is a single run unless it is a list.

## Where the time goes

µs for each request, averaged over all requests, from `perf` on all 16 cores. The first three columns are from a quieter period than the last two, which are
the medians of three alternating runs. The prototype serves only notes, and has no layers to tell apart.

| Part | Prototype, loops | Prototype, goroutines | c3bbc3f7 | c3bbc3f7 again | 7c9513cd |
|---|---|---|---|---|---|
| Sending the response (kernel) | 6.2 | in HTTP | 7.9 | 9.3 | 9.0 |
| Receiving and polling (kernel) | 1.7 | in HTTP | 2.1 | 2.8 | 2.6 |
| Hashes, ciphers, erasing stacks | 7.4 | 8.7 | 9.6 | 10.8 | 7.9 |
| HTTP and connections | 2.9 | 14.8 | 7.8 | 9.3 | 5.8 |
| S3 layer | | | 5.6 | 6.4 | 4.5 |
| SigV4, without its hashes | | | 3.1 | 3.2 | 2.6 |
| Objects and records | | | 2.6 | 2.9 | 2.4 |
| Key cache and lookups | | | 2.7 | 3.1 | 2.7 |
| Admission, metrics, traces | | | 2.3 | 2.7 | 1.2 |
| Storage client and transport | 1.8 | 1.6 | 7.7 | 9.3 | 6.0 |
| Scheduler | 0.1 | 3.2 | 2.7 | 3.2 | 0.7 |
| Allocation and collection | 0.7 | 1.0 | 1.8 | 2.2 | 2.0 |
| Listings (5% of requests) | | | 7.4 | 8.4 | 6.9 |
| Photos | | | 0.4 | 0.5 | 0.5 |
| Moving a growing heap to huge pages, once | | | | | 2.8 |
| **Gateways** | **20.8** | **29.4** | **63.8** | **73.8, 73.2, 71.7** | **57.1, 57.3, 55.4** |
| Storage nodes | 12.5 | 11.5 | 22.6 | 25.8, 25.1, 24.9 | 26.0, 26.1, 25.8 |
| Key nodes | | | 7.5 | 8.2, 8.2, 7.8 | 7.2, 8.0, 6.9 |
| Generator | 18.3 | 17.8 | 23.5 | 26.4, 25.5, 25.6 | 23.6, 23.5, 23.0 |
| **Total** | **52** | **59** | **117** | **134, 132, 130** | **114, 115, 111** |
| Thousand requests/s | 219 | 212 | 117 | 107, 106, 110 | 124, 118, 127 |

The last column includes all other changes between the two commits, among them the new admission, quotas and usage counters.

### On 32 cores

**Both targets are missed, and the loops gain less here than on the Xeon.** These are three alternating runs on an otherwise idle virtual machine of 32 EPYC cores, on its disk:
`scripts/measure-request-cost.sh --workload app --users 100000 --concurrency 6144 --warmup 3s --duration 6s`. 6b15adf7 precedes the loops, and already has huge pages and the leaner generator.
The CPUs waited for the host for 13, 8 and 9 s in its runs, and for 32, 12 and 23 s in those of 70190fd1. Runs this short include the move to huge pages, and cold key caches.

| Shape | Figure | 6b15adf7 | 70190fd1 |
|---|---|---|---|
| Default | µs for each request (target: 95) | 152, 147, 148 | 145, 142, 129 |
| | Gateways, µs | 80, 76, 77 | 72, 71, 65 |
| | Storage nodes; key nodes; generator, µs | 29–30; 11; 30–31 | 26–30; 10–12; 29–32 |
| | Thousand requests/s | 168, 172, 174 | 165, 178, 195 |
| 8 gateways, 9 record nodes | µs for each request | 226, 173, 180 | 180, 166, 173 |
| | Thousand requests/s | 107, 143, 137 | 136, 146, 136 |
| | Behind the default shape (target: 8%) | 36%, 16%, 21% | 17%, 18%, 30% |

The larger shape costs 7 to 15 µs more in gateways, 14 to 18 in storage nodes and 4 to 7 in key nodes. It makes 2.5 times the log syncs and twice the packets between nodes for each request,
and each gateway fills its own key and listing caches. Nothing here addressed that. No profile was taken on this machine, so its smaller gain is unexplained.

## Design

A loop owns its connections, and a small request is a sequence of steps on it, with no goroutine, timer or derived context
([manual](../docs/design/gateway.md)). The question was how to have that with one implementation of each operation.

| Option | Result |
|---|---|
| Separate start and finish functions for plain PUT and GET | Built as a prototype without HTTPS or timeouts: 12 to 13.5% less gateway CPU. It repeats the rules for expiry and settings, and sends every versioned bucket to a goroutine. |
| Loops that hand every request to a pooled goroutine | The same prototype with its steps turned off: no gain and no loss. So the requests that have to block lose nothing. |
| **The operation is called again, and finds the outcome of its read or commit** | Chosen. It gains as much as the prototype, and also serves versioned and conditional writes. |

What makes a repeated call safe:

- The context of a step is already done. A wait that nobody has thought of fails at once, marks the step, and has it repeated on a worker. It needs no watchdog.
- A marked step starts no commit, and a step that has seen its commit succeed is never repeated from before that commit. `TestRepeatedStepsCommitOnce` counts the versions.
- Only the plain outcomes are finished on the loop. After a split, a conflict or a new config, a worker runs the old retry code from the same pending call.

Unlike the coroutines, a loop finishes its requests in flight before it starts new ones, so an overload waits in the sockets, where admission measures it.

## What each change gains

| Change | Gateway CPU, unless stated |
|---|---|
| Loops and steps, at saturation | −14% |
| The same at 70,000 requests/s in an open loop; at 15,000 | −8%; **+5%** |
| Prefetching the next four resumed requests, one pointer deeper for each | −6% at saturation, −5% at 70,000 |
| Loops, prefetching and batches without timers together: notes; versioned buckets; HTTPS; thumbnails of 10 to 60 KB | −19%; −17%; −18%; +1% |
| Huge pages for a busy gateway's heap, after 20 s, before the loops; with them | −4%; −6% |
| Overwriting listing entries in place, and scanning text by words | −2% |
| Generator: cached note sizes, leaner parsing, and a tick in large closed loops. Not timed apart | −2 to −2.5 µs of its own |

Three alternating runs on tmpfs, before and after the loops:

| Clients | Median write, ms | Thousand requests/s |
|---|---|---|
| 1 | 0.72, 0.73, 0.65; 0.64, 0.69, 0.64 | |
| 32 | 1.08, 1.12, 1.10; 0.94, 0.95, 0.93 (p99 3.5, 5.2, 5.2; **6.5, 6.4, 7.7**) | 31, 30, 30; 31, 30, 30 |
| 256 | 3.9, 3.8, 3.8; 3.8, 3.9, 3.9 | 71, 71, 72; 73, 72, 71 |

In `abusive-user` on 8 cores, the others' p99 in the median second was 136 ms both before and after, in one run each.

## Other interfaces

Closed loops as above, for the whole cluster.

| Load | Gateway, µs | Storage, µs | Remark |
|---|---|---|---|
| Notes | 58 | 27 | |
| HTTPS | 73, beside 89 without the loops | 31 | The host was slower in this run. Before the loops, HTTPS had 90 to 96% of the plain rate for each gateway core. The generator takes 43 to 51, because it uses goroutines for TLS. |
| Versioned buckets | 67 | 49 | Writes of one object take turns, at two round trips each. The slowest write took 3.4 s, and 0.4 s at 40,000 requests/s. |
| Thumbnails | 190 | 185 to 230 | MD5, SHA-256 and AES are a third of the gateway's time. A write above 16 KiB needs a worker. |

**A versioned write is still the worst gap, and was not closed.** It writes its predecessor again. Storage cannot move the index entry instead, because the time at
which a version was superseded is in its label, which one pointer and one checksum cover together with the ciphertext. That time would have to move into the index entry,
and into backups, snapshots and merges with it.

## What gained nothing, and wrong guesses

- **Profile-guided optimization** gained 1.5%, and made a build take four minutes of CPU.
- A gateway with one processor and 48 connections spent only 4 µs less in its layers than a saturated one. That suggested that cold memory mattered little. It was
  no test of hot memory: allocations and system calls flush the cache between two steps even then. Prefetching, which had [gained nothing](event-loops.md#what-gained-nothing) for stacks,
  gains now that a request's state is about 4 KiB at known addresses.
- `EPOLL_CTL_MOD` does not report a ready descriptor again if the epoll instance has already listed it. A loop with more events than one poll returns then slept until the
  next packet. Load hid that, and `TestEventsBeyondOnePollNeedNoFurtherPacket` found it.
- The arrival time of a request's first segment, and that of a pipelined request, include the client's pauses and the previous request. Admission took both for a wait for the CPU.

## What stands in the way

- **The kernel's TCP path** takes 20 µs for the two sides together, and hashes and ciphers 12. The prototype pays as much.
- **AES set-up** takes 2 µs and allocates 1.3 KB for each record. The standard library cannot rekey a cipher, and a private AES-GCM is not worth that.
- **Listings** take 7 µs, or 140 for each: a third for XML, a sixth for decrypting changed entries, a sixth for the call. Their scans already share the packets of batches. Batching
  the calls too would save at most 0.6 µs, and needs a new method. It was not built.
- Pooled reply frames (0.3 µs) and further state for each user (0.9 µs in the key cache) were bounded from the profile, and not built.
- Apart from those, no function of the gateway takes more than 1 µs.
- **With few requests for each batch,** the cost is that of batches and wake-ups: at 7,700 requests/s a gateway takes 190 µs, of which 50 are the storage client and 34 the scheduler. Loops do not change that.
