# The runs of 0.4.0 on many machines

With 600 storage nodes and 40 million users, Shredstore carried the app workload at **200,000 writes and 188,000 reads per second for ten minutes**, while it erased
2 million users and machines failed. No answer was wrong. The write p99 was 109 ms, on a network whose own p99 was 51 ms.
[Performance](../docs/performance.md) covers one machine, and [capacity](../docs/capacity.md) extrapolates to 2 PB and 400 million users.
The figures on this page are of release 0.4.0. [Two shorter runs](time-at-full-size.md) during the work on 0.6.0 have the time of each stage.

| Target | Result | Met |
|---|---|---|
| 600 separate storage machines | 600 nodes on 382 machines | **No** |
| 200,000 app writes/s while 2 million users are erased in 10 minutes | 199,800 writes/s, and 5,100/s refused for erased users; 2,001,600 receipts in 557 s | Yes |
| Write p99 of 50 ms, and within 1.5 times the network floor | 109 ms, which is 2.1 times the floor | **No** |
| 1 million standard writes/s | 998,000 to 1,034,000 for 3 minutes with the wave and 4 million users; over 1% got a 503 | Only as throughput |
| Growth from 3 to 100 nodes and back at a write p99 of 50 ms | No refusal, and a p99 of 148 ms | **No** |

## Hardware and method

The machines are KVM guests on shared AMD EPYC hosts, with 4 GiB per core, 24 GB of free disk, and syncs of under 1 ms.
Their speeds differ by up to a factor of two and vary over time, because other guests take CPU time. Traffic passes through
a tunnel that uses about as much CPU as the nodes. The [network floor](../docs/benchmarking.md) is measured beside the load.

Requests are signed and use plain HTTP. Replicas sync, nodes use TLS, and seal stores are files. The backup repository and the key archive are
MinIO on twelve and four machines. [`deploy/scripts`](../docs/operations/deployment.md) starts the nodes. Each figure is from one run.
`go run ./cmd/scaleplot journal/scale` draws the plots from the CSV files beside them.

## 600 storage nodes

| Role | Machines | Cores of each | Cores used by the node; with the tunnel | Memory |
|---|---|---|---|---|
| Storage, `--records-only`, 216 partitions | 36 in three zones | 5 | 1.2; 2.3 | 1.9 GiB |
| Storage, `--blobs-only`, 564 nodes | 346 in three zones | 1 | | |
| Gateway | 48 | 4 | 1.1; 2.3 | 2.5 GiB |
| Key node | 5 in three zones | 8 | The leader: 2.4; 3.8 | 5.4 GiB |

Each of 48 generators sent its shard of this load to four of the gateways. Every user had one note beforehand. One key node was down from the start until the wave had ended.

```sh
shredstore bench --workload app --users 40000000 --user-prefix bench-a --reuse-objects --route-by-user --max-user-rate 1040 \
  --rate 416667 --photo-rate 50 --photo-read-rate 200 --warmup 10s --duration 620s \
  --erasure-rate 3600 --wave-delay 20s --wave-duration 556s --read-back 40000
```

![Throughput and latency through the wave and the faults](scale/large-run.svg)

| Seconds | Phase | Writes/s | Write p50, ms | Write p99 | Read p99 | Floor p99 | Receipt p99, s |
|---|---|---|---|---|---|---|---|
| 0 to 20 | Before the wave | 204,858 | 20 | 85 | 80 | 55 | |
| 20 to 42 | Wave | 196,666 | 19 | 80 | 74 | 33 | 3.4 |
| 42 to 120 | Backup | 196,978 | 21 | 103 | 88 | 38 | 3.7 |
| 120 to 131 | Key leader killed | 197,931 | 19 | 84 | 78 | 33 | 3.1 |
| 131 to 220 | Backup under the new leader | 197,884 | 19 | 89 | 83 | 40 | 4.3 |
| 220 to 253 | One zone's storage and key nodes cut off | 198,902 | 22 | 186 | 160 | | 2.0 |
| 253 to 270 | It catches up | 199,473 | 24 | 473 | 297 | | 2.3 |
| 270 to 320 | Wave alone | 199,631 | 19 | 68 | 62 | 31 | 1.9 |
| 320 to 350 | Power cut on four blob machines, and one record node killed | 199,699 | 19 | 86 | 78 | 37 | 2.3 |
| 370 to 393 | One record disk limited to 15 MiB/s | 200,424 | 20 | 106 | 98 | 40 | 1.4 |
| 410 to 433 | One record link delayed by 100 ms | 198,293 | 21 | 1,286 | 1,393 | | 3.4 |
| 450 to 512 | One record and one blob machine destroyed | 200,608 | 21 | 94 | 89 | 40 | 1.4 |
| 512 to 542 | Repair | 200,434 | 20 | 102 | 97 | 36 | 1.6 |
| 542 to 576 | End of the repair and the wave | 200,539 | 19 | 99 | 95 | 38 | 1.4 |
| 576 to 620 | The key node returns | 205,508 | 20 | 88 | 82 | 41 | |

The floor omits unanswered messages. It is left out of the phases in which the fault delayed the relay, which does not fail over; the whole run's 51 ms includes them.

124 million writes succeeded, and those to users under erasure got 410. Another 28,205 got a 503, all during the slow link, and 4 found their connection closed.
All receipts verified, every erased user was refused afterwards, and a read-back of 1.9 million objects was right.
Photo uploads had a p99 of 305 ms, and sign-ups of 236 ms.

**The p99 misses both limits.** The network's floor alone is 31 to 55 ms. The rest probably comes from two sources that were not separated:
about 8% of all requests also wait for a key lookup, and the relay's own connections carry no queue of batches. A record node sends 62,000 TCP segments per second, and a gateway 79,000.

| Fault | Felt as | Repaired |
|---|---|---|
| Key leader killed | One second with a write p99 of 510 ms | Ready 17 s after its restart; `safe-to-stop` counted it after 40 s |
| Zone cut off for 30 s | Two seconds with up to 860 ms, and eight with 400 to 690 ms after it returned | Within 11 s of its return |
| Power cut for 15 s | No second above 400 ms | Within 9 s of the restart |
| Slow disk | One second with 830 ms | |
| Slow link | **503 for up to 2% of all writes during 14 s, and for as many reads** | |
| Machines destroyed | No second above 400 ms | Volumes after 77 s and 18 partitions after 105 s, of which 60 s are the repair delay |
| A key node missed the whole wave | No refusal in the 29 s that overlapped this load | Ready after 87 s and one snapshot, with at most 7 GiB on its disk; `safe-to-stop` counted it after 103 s. Meanwhile 4 million users were created |

### Backups, restores and keys

| Job | Result |
|---|---|
| Creating 40 million users | 255 s, with the key archive at most 2.8 s behind |
| Full backup beside the load above | 85 GB in 190 s |
| Restoring one user's deleted note | 0.8 s |
| Restoring 18 partitions that lost all replicas, without load | 3.3 million objects in 66 s; 149,000 more belonged to erased users and were skipped |
| `key-service recover --check` with 40 million keys, straight after the wave | 314 s |

## Headroom

The same cluster, less the two destroyed machines, ran the standard workload with 4 million users and 556 erasures/s, twice for 180 s. No answer was wrong, and every receipt verified.

| Load | Writes/s | 503 | p50, ms | Floor p50; p99, ms |
|---|---|---|---|---|
| 61,440 connections, no cap for a user | 1,034,000 | 1.4% | | 19; 61 |
| `--rate 1010000 --max-user-rate 500 --route-by-user` | 998,000 | 1.0% | 54 | 21; 86 |

The first row sums the generators, whose starts differed by up to 5 s. Four of the 48 got nine tenths of its 503s. In the second, receipts had a p99 of 1.5 s.
No role ran out of CPU: gateways used 2.6 of 4 cores and record nodes 3.3 of 5, tunnels included. Both sent 90,000 to 100,000 TCP segments per second while the floor's
median doubled, so the limit on the rate is probably the tunnel.

Disk space limits the duration. Each record node wrote 176 MiB/s and held about 12 GB of live records, and three of the 35 disks had under 0.1 GiB free at the end of the second run.

## Growing and draining

A cluster of three storage nodes with default settings ran the app workload at 19,600 writes/s, with 500,000 users and the wave. After 60 s, 97 nodes joined at once,
which made 100 on 92 machines. After 240 s all 97 were drained.

| Phase | Write p50, ms | Write p99, ms | Result |
|---|---|---|---|
| Three nodes | 19 | 246 | |
| Growth, 40 s | 18 | 129 | The records spread over nine nodes, with 5 to 7 replicas each |
| 100 nodes | 17 | 104 | Each holds 32 to 96 MiB of photos, which is too little to balance in volumes of 64 MiB |
| Drain, 58 s | 18 | 66 | |
| Three nodes again | 17 | 60 | |

No write was refused, 4 of 8.2 million found their connection closed, and no answer was wrong. This run has no network floor.

## Measured with earlier releases

These were not repeated with the current release.

| Measure | Result | Method |
|---|---|---|
| Uncached key lookups among 40 million, on 8 cores | 726,000/s at a p99 of 88 ms | `experiments/keylookups` from four hosts, 16,384 in flight, 12 s |
| 1,000 storage processes with 30,000 partitions on one machine | Ready in 18 s, or 20 s after all are killed; idle at 0.7% of a core and 31 MiB each | `go test -run xx -bench Idle/nodes=1000 -benchtime 1x ./test/scale` |
| 1 KiB writes/s on 3, 6, 12 and 24 storage machines of 4 cores | 33,000; 72,000; 133,000; 259,000 | Closed loop with 640 requests in flight for each machine, 556 erasures/s, 12 s |

![Writes per second against storage machines](scale/scaling.svg)
