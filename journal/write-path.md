# The write path on one machine

## The generator was the first bottleneck

The baseline stopped at 102,000 writes/s with a fifth of the machine idle. The guess was scheduler
overhead, so `GOMAXPROCS` was lowered for the whole run: 101,202 writes/s at 32, 104,377 at 12 and
74,249 at 8. `GOGC=400` changed nothing (90,211 at 12; 77,045 at 8). The experiment was wrong: the
generator inherited the variable, sized its workers from it, and each worker was at a full core. Commits
are now compared with one generator that has enough workers.

## Shares of the cores

Ten processes that each assume 32 cores wake idle threads all the time. Single runs of
`--concurrency 3072 --duration 20s`, with `--cpus` for gateways, storage nodes and key nodes:

| Shares | Writes/s | p99 | futex and spinning in a gateway | Users created/s |
|---|---|---|---|---|
| 32, 32, 32 | 155,615 | 53.0 ms | 7% | 102,795 |
| 16, 6, 4 | 155,760 | 47.9 ms | | 75,677 |
| 12, 5, 8 | 160,442 | 45.1 ms | | 94,392 |
| 12, 5, 4 | 157,194 | 48.1 ms | 2% | 57,877 |
| 10, 3, 3 | 154,698 | 45.3 ms | | 62,392 |
| 8, 4, 4 | 173,217 | 40.2 ms | | 80,637 |

On a machine busy with other work the same change had saved a quarter of the gateways' CPU. On an idle
one it mostly lowers the tail. `dev` uses 10, 5 and 8, since a small share slows user creation.
