# Every fault on real processes

**Problem.** The earlier figures came from a busy machine, at 70% of what only 32 connections reach. Slow syncs and a lost key majority had been run only in the simulation.

**Method.** `BenchmarkGrayFaults` on 0dfa6e55: 5 key nodes, 6 storage nodes, 3 gateways and the shipped HAProxy with TLS. The load is 70% of what 128 connections reach, which was 2,900 to 5,200 requests/s.
Four clusters ran side by side on an otherwise idle machine, each on 8 cores together with its clients and the proxy that injects the faults. These rates are far below those of the main job.
In the runs marked *, the host took a tenth of the CPU time; in the others, under 0.2%. Each cell has one entry for each run. Later changes to peer health and admission were not measured.

| Fault | Verdict after, s | Failed in the first 2 s | p99 in ms: before → in the 10 s after the first 2 |
|---|---|---|---|
| None | No verdict or change of a leader | 0; 0 | 57 → 107*; 47 → 52 |
| A gateway reaches no storage node | 1.2; 1.3 | 174; 58 | 58 → 88*; 38 → 30 |
| A zone is cut off | 1.1; 1.0 | 468; 495 | 54 → 123*; 40 → 34 |
| That zone returns | | 0; 0 | 36 → 60; 29 → 41 |
| The key leader is delayed by 500 ms | 0.9; 0.8 | 54; 25 | 62 → **628***; 47 → 47 |
| The key leader runs 30 ms of 330 | 1.0; 1.4 | 0; 0 | 61 → 130*; 45 → 44 |
| The key leader syncs in 50 ms | 2.6; 2.7 | 0; 0 | 41 → 50; 35 → 53 |
| Gateways cannot reach the key leader | 1.8 | 217 | 64 → 79 |
| The key leader is killed | | 0; 0 | 46 → 50; 36 → 21 |
| It is paused | | 0 | 51 → 61 |
| A record node runs 30 ms of 330 | 1.3; 1.7 | 0; 0 | 65 → 76*; 46 → 44 |
| It is delayed by 100 ms | 0.6; 0.6 | 0; 0 | 45 → 43; 53 → 50 |
| It is delayed by 500 ms | 0.9; 1.6 | 0; 0 | 39 → 112; 39 → **313** |
| 5% of its writes wait for a retransmission | 1.0; **7.1** | 0; 0 | 52 → 41; 48 → **553** |
| Only its links to gateways are delayed, by 300 ms | 0.7; 0.7 | 0; 0 | 38 → 34; 43 → 47 |
| Gateways cannot reach it | 0.9 | 0 | 45 → 44 |
| It is killed | | 0; 0 | 46 → 34; 66 → 47 |
| It is paused | | 0; 0 | 43 → 28; 54 → 54 |
| A gateway is killed | | 11 | 41 → 37 |
| It is paused | | 0 | 43 → 71 |
| It is delayed by 300 ms | 1.5 | 0 | 49 → 42 |
| It runs 30 ms of 330 | 3.7 | 0 | 52 → 50 |
| 5% of its writes wait for a retransmission | 3.7 | 0 | 50 → 90 |

No request failed after the first 2 s in any of these runs. The requests inside a cut-off gateway failed only after 10 s, and those inside a paused one waited until it resumed.
A returning zone made the p99 of its first second 1.2 and 1.6 s. The other users' p99 was not separated from the total, and no receipts were timed.

## Misses

- **A delay of 500 ms.** The requests of the first second wait for up to 2 s and fill the 1,024 connections. That backlog takes a further second at 70% of the peak.
- **Packet loss.** The verdict took 7.1 s in one run. A cluster that counts as saturated sends no bursts of probes and needs more evidence; that this one did is inferred.
- **The delayed key leader.** In the slow run, a healthy gateway also found itself impaired after 2.6 s, and HAProxy removed one.

## No key majority

Three of five key nodes are killed, and the lease is 1 minute. The figures cover the 40 s after the first 2, which outlast the default lease.

| Machine | Requests/s | Removals of a gateway by HAProxy | Failed requests of cached users | Slowest 503 |
|---|---|---|---|---|
| Idle* | 3,000 | 2 | **13,528 of 115,000** | 3.1 s |
| Busy | 3,000 | None logged | **73 of 115,000** | 3.2 s |
| Busy | 3,900 | 3 | **7,353 of 148,000** | 8.7 s |
| Busy | 1,000 | 5, before the fault | **1,238 of 38,000** | 1.2 s |

While the clients had idle connections, an uncached user's 503 took 0.9 s. A key is cached by one gateway, however. When HAProxy sends a user to another, because of a missed health check or
of `hash-balance-factor`, that user is uncached. Each such request then holds a connection for 0.9 s, which adds to the load. The failures were not traced to single requests.

## A healthy cluster

`scripts/benchmark-overload.sh peak` ran for 7.4 of its 10 minutes on 8 cores of a machine with a load average of 180 to 500, and was ended for lack of disk space, so it reported no rate.
No node found itself slow or impaired, and each group had had one election.
