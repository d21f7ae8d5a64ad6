# What the fixes of 0.5.0 cost

`scripts/benchmark.sh --rate 100000 --duration 20s` on an otherwise idle virtual machine with 32 cores, whose host was shared. 0.4.0 and 6980e4a ran alternately, three times each. All checks passed in every run.

| Median (range) | 0.4.0 | With the fixes |
|---|---|---|
| CPU seconds of a run | 611 (589 to 640) | 605 (604 to 610) |
| Write p50, ms | 8.8 (8.5 to 51) | 8.5 (7.5 to 8.6) |
| Write p99, ms | 87 (70 to 1,901) | 123 (44 to 172) |
| Erasure request p50, ms | 6.5 (6.1 to 9.8) | 23 (21 to 26) |
| Erasure request p99, ms | 29 (21 to 46) | 134 (49 to 188) |
| Request to receipt p99, ms | 885 (877 to 1,270) | 766 (750 to 1,139) |

Only the erasure request differs beyond the spread of the runs. It now waits for a write of the key archive (KEY-6).

A second comparison, of 4b68b8d, ran on a busier host, which overloaded both builds in their first run. All checks passed.

| Median (range) | 0.4.0 | 4b68b8d |
|---|---|---|
| CPU seconds of a run | 556 (528 to 560) | 586 (559 to 589) |
| Write p99, ms | 444 (299 to 11,534) | 1,614 (179 to 10,027) |
| Erasure request p50, ms | 28 (19 to 52) | 68 (37 to 72) |

The spread is too large to show a cost in latency. The CPU time was 5% higher.

A third comparison, of 92e8202, used `--rate 60000` on a quiet host. All checks passed.

| Median (range) | 0.4.0 | 92e8202 |
|---|---|---|
| CPU seconds of a run | 498 (497 to 548) | 495 (493 to 503) |
| Write p99, ms | 10.4 (10.0 to 15.4) | 9.8 (9.8 to 10.3) |
| Erasure request p50, ms | 5.3 (5.3 to 5.8) | 18.9 (18.7 to 19.7) |
| Erasure request p99, ms | 9.0 (7.8 to 9.1) | 30.9 (30.6 to 31.4) |
| Request to receipt p99, ms | 733 (733 to 750) | 737 (737 to 741) |

A fourth comparison, of fb88f86, used the same rate. All checks passed.

| Median (range) | 0.4.0 | fb88f86 |
|---|---|---|
| CPU seconds of a run | 533 (511 to 578) | 547 (542 to 552) |
| Write p99, ms | 11.2 (10.8 to 18.9) | 11.1 (11.1 to 12.2) |
| Erasure request p50, ms | 5.8 (5.5 to 6.5) | 21.4 (19.6 to 21.6) |
| Request to receipt p99, ms | 741 (733 to 762) | 754 (737 to 754) |
