# What the fixes of 0.7.0 cost the main job

2803941b against 0.6.0 (a1c735e5), on one machine with 32 AMD EPYC cores, in three alternating runs of 30 s:

```sh
scripts/measure-request-cost.sh --workload app --rate 80000 --warmup 9s --duration 30s --photo-lifetime 60s
```

| Measure | 0.6.0 | With the fixes |
|---|---|---|
| Writes/s | 39,174†; 39,250; 39,312 | 39,244; 39,139; 39,284 |
| Write p99, ms | 179†; 20; 23 | 22; 21; 43 |
| CPU for each request, µs | 240†; 219; 219 | 226; 224; 224 |
| Of that in storage nodes, µs | 65†; 55; 55 | 56; 57; 57 |

† The cores waited for the host ten times as long as in the other runs.

The fixes cost about 2% of CPU against the two quiet runs. Runs of 30 s say nothing about the p99 over ten minutes, and the script turns the continuous backup off.
Not measured: HAProxy's new counters, and the read of all erased users after an election without a voter ([DISK-41](DISK-41-lost-hold.md)).

## The later fixes

c7334c54 against 0.6.0, in the same way:

| Measure | 0.6.0 | With the fixes |
|---|---|---|
| Write p99, ms | 59†; 20; 17 | 37†; **70; 188** |
| CPU for each request, µs | 241†; 230; 226 | 240†; 231; 238 |
| Of that in key nodes, µs | 25†; 25; 24 | **33†; 31; 33** |

The key nodes use a third more CPU, and the p99 was worse in both quiet pairs. In a second comparison, 0b0fb93a had 25†, 23 and 30 µs in key nodes, the last in a run in which every role needed 15 to 30% more, and a p99 of 180†, 16 and 23 ms.
The next commit is the probable cause: it [builds the user index](K29-changed-users-at-scale.md) in the background, which takes about 50 s for a million users and so overlaps these runs.
[That entry](K29-changed-users-at-scale.md#the-background-build-cost-a-quarter-more-cpu) has since confirmed the CPU time and removed the build for new users. It did not explain the p99.
