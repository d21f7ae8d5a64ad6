# The first speed changes of 0.6.0, measured together

[Longer rounds](rounds.md), [paced background work](background-pacing.md), [leaner layers](gateway-layers.md) and [the key service](key-service-speed.md) each saved CPU time in their own measurements.
The same commit, 994883c3, also adds tracing, the health monitor, the change feed and batches. **Together they save 4% of the CPU time at most, and the write p99 is no better than that of 0.5.0. At 41,500 writes/s it is worse.**

`scripts/benchmark.sh --workload app --rate RATE --warmup 9s --duration 30s --photo-lifetime 60s` on 32 EPYC cores, alternating, each version with its own generator and without touching memory beforehand.
All checks of answers passed. CPU seconds cover the whole run, of which creating and loading a million users takes a third of the time. Stolen seconds are those that the host took from the virtual machine.

| Each run | 0.5.0 at 85,000 requests/s | 994883c3 | 0.5.0 at 123,000 requests/s | 994883c3 |
|---|---|---|---|---|
| Writes/s | 36,400; 41,700; 41,600 | 41,200; 41,500; 41,500 | 53,800; 60,200; 60,200 | 57,500; 59,600; 60,200 |
| Write p99, ms | 10,027; 52; 46 | 395; 137; 111 | 10,027; 289; 212 | 1,638; 10,027; 367 |
| Write median, ms | 139; 10; 7 | 15; 28; 14 | 856; 16; 42 | 16; 17; 15 |
| Read p99, ms | 10,027; 42; 21 | 118; 37; 23 | 2,327; 121; 101 | 1,212; 10,027; 158 |
| Writes refused with 503 | 158,995; 0; 0 | 10,389; 0; 0 | 195,581; 0; 0 | 5,471; 20,473; 0 |
| CPU seconds | 1,431; 1,438; 1,427 | 1,390; 1,378; 1,350 | 1,595; 1,466; 1,430 | 1,436; 1,533; 1,407 |
| Stolen seconds | 270; 79; 19 | 114; 60; 40 | 26; 4; 8 | 4; 264; 2 |

A p99 of 10,027 ms means that more than 1% of the requests got 503.

Two of the changes were also compared with their parents, at 41,500 writes/s, in three runs of 30 s each:

| Change | Write p99 before, ms | After, ms | Other figures |
|---|---|---|---|
| Paced background work: 1b8fb238, then c7fb58f9 | 326 (the host took CPU); 182; 34 | 41; 140; 51 | |
| Long rounds: c7fb58f9, then a0e200b8 | 153; 51; 59 | 111; 66; 30 | Total CPU fell from 1,447 to 1,300 s. The write median rose from 7–11 to 11–12 ms. |

The cause of the higher write p99 is not established. Reads do not share it in the quiet pairs and sign-ups do, which points to the disk. The suspects are the larger allowance for garbage,
which makes the log [write to new blocks](background-pacing.md#the-guess-about-the-stalls-was-wrong) for longer, larger flushes, and long rounds. Longer rounds were only measured on tmpfs.

The mistake was to tune CPU time on a busy machine before the disk's control had run. That control shows that new files on this disk fall below what 60,000 writes/s need, whatever the CPU does.
[The disk's episodes](device-congestion.md) turned out to depend on the bytes written since the last one, so whether a run of 30 s meets one in a burst is mostly chance.
