# Key lookups during a wave and a failover

**Problem.** At 40 million users most writes need a lookup, and each lookup waited for ReadIndex: a round trip between
key nodes, behind the epochs on their connections and on their Raft workers. In the [600-node run](large-run.md) a wave
raised write p99 to 500 ms, and 28,252 writes were refused three seconds after a failover.

## Removing ReadIndex

| Option | Outcome |
|---|---|
| Answer from local state, and rely on the feed position alone | Safe for receipts, since the gateway already checks the revocations after a reply's position. Rejected on paper: a deposed leader would release keys after an acknowledgement, until it noticed. |
| Also require a ReadIndex within the last fraction of a second | Rejected on paper. ReadIndex took up to 500 ms in a wave, so the lease would lapse when it matters. A longer lease delays erasure requests after each election. |
| A lease of 400 ms, renewed by an RPC that reads each voter's term without its Raft worker | Chosen |

A lease alone is not enough: elections here take less than a lease. A new leader therefore waits 420 ms before it acknowledges
an erasure. Without that wait, `TestDeposedLeaderContradictsNoAcknowledgement` failed two runs of three. Lookups do not wait.

A stale "unknown user" would be a wrong answer that nothing else catches, so it must not depend on a clock. The client asks again
with ReadIndex, in a separate batch, so one unknown ID delays no other lookup.

Lookups had also kept the failure detectors on their short timeouts, so each renewal still starts a ReadIndex that nobody awaits.

## Batches

Four batches in flight and 2 ms between them made a lookup wait for a free sender whenever one reply was slow. Now 16 may be in
flight, a quarter of the mean round trip apart, within 1 to 4 ms. A fixed 1 ms would send the leader 32,000 calls/s from 32
gateways, through a tunnel whose cost is per packet (calculated). The spacing was not measured by itself on a real network.

The first version slept through the interval even if a batch filled meanwhile. `BenchmarkLookupKeys` (one member, so no ReadIndex
round trip; 8 cores of a busy machine; three alternated runs) gave, in thousands of lookups/s:

| Four senders | One dispatcher | Woken by a full batch |
|---|---|---|
| 736, 668, 599 | 598, 588, 599 | 636, 628, 675 |

## Failover

The 503s came from the gateway's limiter, which refused requests once a queue had stayed above half of its peak for 3 s. The likely
reason that the queue stayed is that lookups behind full epochs had little spare capacity to drain it. Single runs of 15 s with uniform
users, on a machine that other jobs overloaded, so only the failures and their absence mean much:

| Version | Load | Fault | Refused writes | Slowest write |
|---|---|---|---|---|
| Before | 60,000 writes/s, 6,667 erasures/s | Leader killed | 160,888 | 10 s |
| Leader lease only | The same | Leader killed | 0 | 3.7 s; 2.4 s already at the start |
| Also a [bounded backlog](erasure-backlog.md) and a changed [limiter](admission-control.md) | The same | Leader killed | 0 | 647 ms |
| Later still | 40,000 writes/s, `erase --file` of 200,000 | Leader paused | 0 | 514 ms |

A key node that is still loading its keys now lets the others campaign for a second. Handing over leadership afterwards was the
alternative, and costs a second stall.

## CPU

| Cost in a profile | Change |
|---|---|
| `CLOCK_BOOTTIME` is a system call in Go: 2.8% of a gateway | Read once a millisecond and extrapolated: 365 to 384 ns became 85 to 101 ns (three runs). The wall clock reveals a suspend in between. |
| `encoding/json` parsed each receipt again in the gateway: about 20 µs | The gateway concatenates the response. Not timed afterwards. |
| Cipher set-up, a fifth of a lookup on the leader | None: the standard library cannot give a cipher a new key. |
| A revocation probes all 64 shards: about 7 µs on each gateway | None. |
| A request for an erased user reads a tombstone on the leader | None. A cache of erased users would keep their IDs in gateways. |

## A bug found on the way

A lookup in flight during the gateway's own erasure request was cached afterwards, so that gateway could serve the user after its
202, until the feed arrived. Receipts were not affected. The request now also fails the lookups in flight for its users.
