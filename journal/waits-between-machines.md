# Waits between machines

**Problem.** [At full size](time-at-full-size.md), the median write took 44 ms against a network floor of 18. On a healthy gateway, four waits of our own each added about 3 ms:
the gateway's tick, the leader's round, the follower's round and the deferred reply. Six of 48 gateways caused 98% of the requests above 200 ms, and 11.6% of the requests waited for a key.

**Method.** The kernel had no netem, so `experiments/delayline` delays packets in a TUN device. Its `measure.sh` runs 24 gateways and 3 storage nodes, 6 ms apart, at 17,400 requests/s.
That gives each link the 240 requests/s of the full size, and it reproduced the stages of a healthy gateway there (batch 3.0 against 3.5 ms, network 10.0 against 9.0, Raft 10.6 against 9.7).
The floor is 12 ms, since the generator's links have no delay. Other jobs shared the disk, whose stalls set the p99 in every variant. Nothing here ran on several machines.

## Rounds

At full size a long round of 6.4 ms held 1.55 requests from each gateway. Waiting thus halved the gateways' packets, and cost two intervals. Single runs:

| Round; gateway's tick, ms | Replies | Write p50, ms | Read p50, ms | Segments with data | Without | Storage CPU, µs | Gateway CPU, µs |
|---|---|---|---|---|---|---|---|
| 6.4; 6.4, as before | Deferred | 27.3 | 26.1 | 1.11 | 0.25 | 85 | 221 |
| 2; none | At once | 17.4 | 15.5 | 2.23 | 0.66 | 152 | 254 |
| 1; 4 | Deferred | 17.9 | 17.4 | 1.93 | 0.49 | 165 | 259 |
| **2; 4** | Deferred | 19.7 | 19.1 | 1.58 | 0.39 | 137 | 268 |
| 2; 6 | Deferred | 21.1 | 20.4 | 1.39 | 0.32 | 132 | 258 |
| 3; 4 | Deferred | 20.9 | 20.0 | 1.47 | 0.37 | 120 | 257 |

The first guess was that the waits merged nothing, because a batch held one request. But a packet holds the batches of several partitions, and without the waits the segments doubled.
The chosen row removes half of the time above the floor for 45% more segments. At full size a storage node has twice the requests for each round, so its own share of them is smaller.
The length now follows the requests for each gateway and round, so it returns to 6.4 ms at about three times this load, when CPU time is short.

Three alternating runs gave a median write of 27.5 to 28.3 ms before and 19.2 to 20.0 after, with 1.05 to 1.10 and 1.49 to 1.54 segments, and 82 to 88 and 120 to 126 µs in storage.
The write p99 was 39, 40 and 102 ms before, and 28, 42 and 79 after.

**Halving the packets is missed, and this change moves away from it.** With 240 requests/s on a link, half of the earlier count needs a tick of over 16 ms. The other way is fewer links for the same load:
larger gateways, or a load balancer that knows a user's partition, which follows from the user's key.

The one-machine shapes keep their intervals. At 60,000 requests/s on 16 cores, a request took 164 to 176 µs before, and 165 to 176 after (nine runs each).
Their write p99 was 20 to 70 ms before, besides one run with a stall of over 10 s, and 28 to 139 ms after. That difference is unexplained, and needs a quiet disk.
8 gateways and 9 storage nodes served 60,000, 68,000 and 73,000 requests/s in a closed loop before, and 69,000, 67,000 and 75,000 after.

### A sync that was always one round late

Writes spent 9.6 ms in the stage `sync`, although a sync took 1 to 3 ms. A leader appended nothing while its previous entries were unsynced, and a round started the sync. After one late append, each round
found unsynced entries, and its proposals were appended after its sync and waited for the next. Now a round's proposals are always appended. By itself, with syncs of about 1 ms, that took
the stage from 1.35 to 0.77 ms for each request and left the median as it was (one run each). That this explains the figure at full size is an inference from the code.

A gateway may also have eight write batches in flight for a partition instead of four. That was not measured by itself.

## Slow gateways

The generator ignored `/readyz`, and its bound of 300% meant nothing among the four gateways that each shard used. It now follows `deploy/haproxy`, and a test compares the settings.
One of 8 gateways was stopped for 60 ms of every 100, at 24,000 requests/s (`STALL="0.06 0.04"`). Single runs:

| Bound | Mean wait in the socket over all requests, ms | Requests that wait for a key | Read p99, ms |
|---|---|---|---|
| 300% | 3.2 | 0.2% | 90 |
| **150%** | 1.6 | 0.7% | 89 |
| 125% | 1.3 | 0.9% | 89 |

The bound halves the requests that meet the stall, but **leaves the p99**, because that gateway still gets more than 1% of them. Only its removal by `/readyz` changes that.
The price is paid at low load: `BenchmarkKeyLookups` has about one request in flight for each gateway, and its lookups rose from between 2.2 and 3.2% to 10.7%.

`slowstart` returns a recovered gateway's users over 20 s, also after a 404, so that it is not given at once the load under which it failed. Its gain was not measured.
Weights from HAProxy's agent check were not built: they need another port, and a control loop beside the one that decides readiness.

## Key lookups

The 11.6% had two causes. The generator's preload went to arbitrary gateways, so the caches held the wrong users, although they had room for five times their share. And 4.5% of the requests
came from erased users, each of which needed a lookup. The preload is now routed, and a gateway remembers an erased user for 10 s by a salted hash.
With 40,000 users and 100 erasures/s, 7.2 to 7.4% waited before and 1.5 to 1.8% after. Erased users sent only 0.2% of those requests, so this is the gain of the preload, which **changes the benchmark and not the product**.
Cold caches need 40 million / 41,700 × ln 5 = 26 minutes to get below 2%.

## Reads across sites

A read from a leader in another site took two round trips. The gateway now sends a random token to the leader and to the follower in its own site, which passes it on with its term.

| Option | Outcome |
|---|---|
| The gateway combines the leader's unconfirmed reply with a follower's term | Rejected on paper: the gateway would need the voters, a new reply and its own fallback |
| The follower relays a token to the leader | Chosen. The leader's own query remains the fallback. The median fell from 47 to 24 ms. |
| Relay within one site too | Rejected on paper: it saves half a round trip, and adds two packets to each batch |

## Photo uploads stay at 4.8 round trips

A commit could leave after the chunks without waiting for the opening's reply, which would give about 73 ms instead of 95 (calculated). It was not built. An upload that has ended is never opened again only because
the gateway commits after the opening's reply. Otherwise a delayed opening and commit could follow an abort whose chunks are gone, and the object would refer to nothing.
