# Writes with nothing to batch

**Problem.** With 600 nodes and 12,000 partitions, 200,000 writes/s are 17 per partition. Each write pays for its own messages and
syncs, and the network's cost is per packet.

The same ratios fit on one machine: 21 storage nodes, 420 partitions, 8 gateways and 7,000 writes/s. Counts come from `ss` and `/proc`,
cover all three replicas, and are per write. Three alternating runs compare `fd473c8` with the result, which also holds other work.

| | Before | After |
|---|---|---|
| TCP segments between storage nodes | 8.56, 8.84, 8.63 | 4.71, 4.72, 4.67 |
| Of those, with data | 4.68, 4.75, 4.73 | 3.90, 3.90, 3.88 |
| Segments to and from gateways | 2.4 | 2.4 |
| Log syncs | 1.86, 1.80, 1.79 | 0.92, 0.92, 0.92 |
| Read and write system calls | 19.8, 19.6, 19.6 | 18.0, 18.1, 17.9 |
| Thread wake-ups | 34, 33, 33 | 28, 28, 28 |
| Storage CPU, µs | 1,588, 1,562, 1,638 | 1,521, 1,550, 1,572 |
| p50, ms | 4.0, 4.4, 4.2 | 4.8, 4.7, 4.6 |
| p99, ms | 9.0, 50.9, 9.6 | 8.8, 8.1, 7.7 |

Each change affects a row of its own:

- **One connection for both directions** cut bare acknowledgments from 3.9 to 0.8. Each node used to send on the connection that it
  had dialed, so no acknowledgment had data to travel with. Key nodes keep that arrangement, since they have few peers.
- **No heartbeat while appends are acknowledged** removed 0.8 data segments. Followers now apply a last write up to 250 ms later. A test
  that counts messages also found that etcd/raft broadcast a heartbeat each second for its quorum check.
- **Spacing syncs by the number of appending groups** halved the syncs, and probably costs the 0.5 ms at the median. Spacing by
  the round-trip time would never delay a single client, but could not have been tested on one machine.

## CPU time hardly changed

Raft's workers take 15% of it. Most is the kernel's cost of waking threads: the Go scheduler's monitor thread alone takes 21%, because
it polls every 20 µs after each wake-up. The following are single runs.

| Variant | Wake-ups | Storage CPU, µs |
|---|---|---|
| Reference, before syncs were spaced, on a busy machine | 25 | 1,205 |
| Socket calls hidden from the scheduler | 28 | 1,282 |
| Also 3 ms between syncs | 20 | 1,270 |
| Also no yield before a socket write | 21 | 1,251 |
| Final code, storage nodes confined to 10 cores | 26 | 1,107 |
| The same with `--cpus 1` | 21 | 1,013 |
| The same with `--cpus 2` and a timer slack of 0.5 ms | 19 | 895 |
| The same with a timer slack of 2 ms | 15 | 828 |

I expected the hidden calls to keep the monitor thread asleep. They did not help, presumably because log writes wake it anyway;
`internal/rawsocket` is in use for the latency of reads.
Timer slack (systemd's `TimerSlackNSec`) does help, and did not raise the latency here. It is not a default, because it delays
every timer and was not measured on a node with a dense load. Set it where several lightly loaded storage nodes share a machine.

Sending each append to one follower, and batching for the other, would nearly halve the segments again. It was not built: a write would
then wait for one particular follower instead of the faster of two, and slow machines already set the tail.
