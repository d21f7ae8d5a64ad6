# Placement: copysets, scoped maps and polling

**Problem.** With 1,000 nodes and 30,000 partitions, connections, placement traffic and heartbeat work must not grow with the square of the node count.

All timings are single runs on the 32-core development machine while other jobs kept its load average between 50 and 200.

## Keeping peers bounded after repairs

The first placement builds nine copysets per node, so no node has more than 18 peers. `TestChurnKeepsPeersBounded` (150 nodes, 4,500 partitions) shows
what later moves do to that, as mean / maximum peers:

| Choice of a replica's new node | 15 nodes replaced | then 15 drained | then 135 added |
|---|---|---|---|
| Least loaded | 38 / 53 | 52 / 70 | 40 / 54 |
| Least loaded, each new peer costing half the tolerance (chosen) | 18 / 23 | 18 / 22 | 11 / 24 |

The first row is the planner with the two `tolerance*countNewPeers` terms set to zero. The price is balance: 96 to 104 replicas per node after the drain
instead of exactly 100. Growth moves whole copysets, so doubling the cluster also lowers the parallelism of a rebuild (11 peers).

`BenchmarkPlanning` at 999 nodes: first placement 656 ms, a pass with nothing to do 45 ms, with 300 new nodes 165 ms, with 333 dead nodes 417 ms.
Each choice scans all nodes, so the first placement is quadratic; it runs once. Later passes run only when their input changes, and pause afterwards.

## Distribution

A storage node receives only its own partitions and peers; its heartbeat reply says when to fetch. Gateways and key nodes poll for deltas once a second.
Long polling was rejected without being built: the transport pings during every outstanding call, so 1,000 open polls would cost more than the heartbeats.

**A bug.** `TestStateSurvivesRestart`, which restarts all key nodes on new ports, hung in 4 of 12 runs. The controller sent out their recorded addresses,
which replaced the working ones. Now the leader sends the addresses that it dials itself, and a key node admits itself at every start: 0 of 30 runs hang.

## Many processes on one machine

30 partitions per node, `GOMAXPROCS=2`. The first two rows are from `go test ./test/scale -bench Idle -benchtime 1x`; the last is from `shredstore dev`
with the same measurements taken by a script.

| Storage nodes | All replicas healthy | After killing every process | Idle node | Controller leader's process |
|---|---|---|---|---|
| 100 | 2.4 s | 2.1 s | 0.66% of a core, 32 MiB | 7% of a core |
| 300 | 10.4 s | 5.9 s | 0.71%, 32 MiB | 14% |
| 999 | between 33 and 52 s | not measured | 0.91% (highest 1.3%), at most 38 MiB | 26%, 601 MiB |

At 999 nodes the start saturated the machine while about 42,000 TLS connections were opened, and the controller leader changed four times.

**What failed.** The first two runs with 999 nodes never became healthy. With 32 processors each, the processes reached `kernel.pid_max` (32,768
threads), and in the second run 129 of them crashed. With `GOMAXPROCS=2` the machine had 11,000 threads.

The benchmark's first restart of 1,000 nodes left 5,897 partitions unavailable after 2 minutes: see [mass-restart.md](mass-restart.md).
