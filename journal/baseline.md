# The baseline

The tag `baseline` is commit `5daf0d56bf8efcfd7fc3b4ed147141aa90c70245`, the first on which the main job
ran end to end. Later versions are compared with it by running this alternately in both checkouts:

```sh
make build && scripts/benchmark.sh --concurrency 2048 --duration 25s
```

That is the standard workload in a closed loop. Cluster and generator shared one otherwise idle
32-core AMD EPYC (Zen 3) virtual machine.

| Run | Writes/s | Write p50 | Write p99 | Receipt p99 | Users created/s |
|---|---|---|---|---|---|
| 1 | 100,002 | 18.6 ms | 53.8 ms | 922 ms | 49,728 |
| 2 | 107,721 | 17.4 ms | 46.6 ms | 881 ms | 61,939 |
| 3 | 102,423 | 18.3 ms | 49.4 ms | 893 ms | 55,890 |

The baseline is not a naive prototype. The reference measurements had already pointed to batched
frames, values in the log, `O_DIRECT` and fasthttp, so it has them.

The first measurement, 62,613 writes/s, was taken beside running tests and was useless: every
comparison since uses a machine that runs nothing else.
