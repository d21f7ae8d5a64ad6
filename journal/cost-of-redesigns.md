# What the redesigns of 0.6.0 cost

`scripts/benchmark.sh --workload app --rate 60000 --warmup 9s --duration 30s --photo-lifetime 60s` on a virtual machine with 32 cores, whose host was shared. That is 29,400 writes/s.
Each commit alternated with 0.5.0, three times. All checks passed in every run.

| Each run | 0.5.0 | 38088a6d | 0.5.0 | 4a70c515 |
|---|---|---|---|---|
| CPU seconds | 1,492, 1,397, 1,341 | 1,400, 1,360, 1,360 | 1,478, 1,413, 1,346 | 1,396, 1,387, 1,353 |
| Write p99, ms | 55, 13, 12 | 25, 12, 12 | 28, 15, 12 | 30, 19, 34 |
| Sign-up p99, ms | 58, 38, 35 | 44, 36, 35 | 44, 40, 36 | 50, 41, 60 |

38088a6d has committed expiry, dated writes, observers, stamps and the first mirrors, and shows no cost. **4a70c515 had the higher write p99 in each of its three pairs,** at the same CPU time.
The cause is unknown. Between the two commits, packages were split, leaders began to track future dates, and mirrors began to get as many segments as the repository.
The last is the first suspect, since it adds syncs on the storage nodes' disks. No change was measured by itself.

At `--rate 70000` the host took 430 to 680 s of CPU from each run, so that comparison shows little: 10,027, 62 and 138 ms for 0.5.0, and 330, 434 and 210 ms for b2e87ed7.

From 0.5.0 to 4a70c515, Go code outside tests gained 30,189 lines and lost 16,814, moved code included. The designs had estimated a net deletion.
