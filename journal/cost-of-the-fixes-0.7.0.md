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
