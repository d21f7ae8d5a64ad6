# K56, K62 and K64: three open faults of admission control

**Found by** the measurements in [admission control](admission-control.md), which has the attempts so far. No further fix was attempted.

Each has a test in internal/api/admission/knownissues_test.go that is expected to fail. The numbers are from its models, not from real processes.

| ID | Symptom | Cause |
|---|---|---|
| K56 | After an overload, a resource with a latency of 40 ms that pauses for 100 ms in every 200 has 73% of its requests refused, at 60% of its mean capacity. | The window follows the mean throughput, pauses included, and so shrinks. |
| K62 | Slowly rising demand is no overload 8 s after it has reached the capacity. | A full connection pool holds the arrivals near the capacity, so the allowance for bursts lasts. |
| K64 | Beside one user's flood on 2,048 connections, the others have a p99 of 44 ms. Beside 8,192 it is 6 ms. | A user's share is limited only during an overload, and the smaller flood starts none. |

## Questions for 32 cores

Eight shared cores cannot saturate one role and leave the others idle. One machine of 32 cores answers these:

1. Do real storage processes with pauses and spare capacity still get requests refused (K56)?
2. Does an erasure wave cause refusals of writes that the same load does not have without it (K63)?
3. What do saturated gateways serve at twice their peak (K57), and what is the others' latency beside a moderate flood (K64)?
