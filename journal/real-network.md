# Latency on a real network

**Problem.** The first run on 30 storage machines carried 200,000 writes/s, but at a p99 of 97 ms. No
process was short of CPU: a storage node used 1.1 of 4 cores. The network tunnel used as much again, and
TCP's round-trip estimate rose from 2 to 4 ms when idle to 7 to 15 ms. A write whose key is not cached
takes five round trips: client, key lookup, ReadIndex, storage and replication. With 16 or more gateways
and a million users, far more than 1% of writes are of that kind, so they set the p99.

All figures are single runs of 10 to 15 s, read from two or three load shards, on the machines of
[scale.md](../docs/scale.md). Two runs with 30 machines and 30 partitions gave 67 and 193 ms, with
different numbers of users and gateways, so small differences below mean little.
`experiments/realnetwork/variants.patch` holds the rejected variants, and applies to commit `03aabe2`.

## 30 nodes on 30 machines, 200,000 writes/s

| Variant | p50 | p99 |
|---|---|---|
| 160 partitions, no wave | 35 ms | 87 ms |
| At least 2 ms between writes to a socket, and between log syncs | 36 ms | 87 ms |
| 4 ms and 3 ms, `GOGC=400` | 39 ms | 87 ms |
| 160 partitions, wave | 37 ms | 96 ms |
| 30 partitions, wave | 23 ms | 67 ms |
| 30 partitions, 2,000 users (every key cached), no wave | 19 ms | 49 ms |
| 30 partitions, wave, 100,000 writes/s | 16 ms | 45 ms |

I expected pacing to win, since the tunnel's cost is per packet. It removed up to 30% of a storage
machine's segments and added as much delay as it saved. Fewer partitions help: a node has 6 peers instead
of 18, and batches are larger.

## Several nodes per machine, 20 partitions per node

| Variant | p99, 150 nodes on 30 machines, 50,000/s | p99, 600 nodes on 150 machines, 200,000/s |
|---|---|---|
| `--cpus 1`, data on a loop device | 170 ms | |
| `--cpus 2`, data on the root disk | 69 ms (13 of 16 shards ran) | 167 ms |
| Copysets that reuse pairs of hosts | 84 ms | 146 ms |
| Also delayed TCP acknowledgments | 77 ms | |
| Also 4 or 5 ms between log syncs | 64 ms | 154 ms |
| Also one partition per node | 52 ms | 186 ms |

None was adopted. Reusing pairs of hosts would also slow the rebuild of a host. The last row halved the
storage machines' packets and was the slowest at 600 nodes, so the tail was not theirs.

## The generator overloaded the slowest gateways

In that run gateways received from 43,000 to 144,000 requests, and the slow ones were among the busiest.
The generator reused the connection that had become idle last, which nothing tied to an endpoint's
load. It now picks the endpoint with the most idle connections, as a load balancer would. Slow gateways
then received 4,600 requests/s and fast ones 8,300, and the worst gateway's share of writes over 100 ms fell
from 42% to 2.4%. That second run also had more users and a larger key leader.

## After the leader lease

Single runs of 8 s on 30 machines, 60 partitions, 200,000 writes/s, 1.4 million users, no wave:

| Write batches in flight per partition | p50 | p99 |
|---|---|---|
| 1 | 25.9 ms | 63 ms |
| 2 | 26.9 ms | 62 ms |
| 8 | 24.3 ms | 62 ms; 50 to 62 ms in all seconds but one |
| 8, without spacing of log syncs | 24.3 ms | 59 ms |

Four became the default. With 30 partitions, two batches and a wave, 30 s gave 22 and 55 ms.

Two guesses about the hosts were wrong. Lowering the nodes' priority cannot help the tunnel, which already runs at a higher one.
CUBIC in place of BBR gave a p99 of 33 to 41 ms against 27 to 29 ms, on six machines at 36,000 writes/s.
