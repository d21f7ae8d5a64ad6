# Slow machines

[One monitor of peer health](peer-health.md) has since replaced this design.

**Problem.** Six storage machines and five gateways carried 36,000 writes/s at a p99 of 54 to 58 ms. One gateway's machine lost half of
its CPU time to other guests. Without that gateway the p99 was 27 to 29 ms, although the other four had more load. A load balancer can avoid
a slow gateway. Nothing avoided a slow storage node, and those lost up to a fifth of their time.

## Options

| Signal | Why not |
|---|---|
| Steal time from `/proc/stat` | Misses a slow disk or network, and is near zero while the guest is idle |
| A timer's lateness | Wakes an idle node, and misses the network |
| Commit latency, reported to the controller | A node without leaderships has none, so it could never show that it has recovered. Each move would also be a placement change |
| **Round trips to peers plus the log's sync time** | Chosen. Followers have it too, and the decision is local |

A node sends ten probes per second, and only while its log advances. Each reply carries the peer's own figure. The thresholds for leaving
(1.4 times the fastest replica) and for returning (1.1 times) differ, because a transfer costs each gateway a redirect.

## Results

A test delays one node's traffic by 100 ms: it loses its leaderships, and regains them once the delay ends. On 30 machines under load, the
figure followed the steal time: 3.6 to 4.8 ms below 1%, and 7.4 to 7.8 ms at 15 to 17%. **The gain in p99 was not measured by itself**; every
later run on real machines includes the change.

The first version ignored a window whose oldest sample was over 30 s old. A node with round trips above 200 ms fills its window more
slowly than that, so the slowest nodes would never have counted as slow. Only a gap between samples now clears the window.
