# Admission control in the gateway

## Problem

At twice the peak load the excess must get quick 503s, yet a failover at 70% of peak must fail no request. Both look the same at first: requests in flight pile up.

## Options

The model is `admission_test.go`: a backend of 50,000 requests/s in steps of 1 ms.

| Option | Outcome |
|---|---|
| A fixed limit on requests in flight | Rejected on paper. A 1 s stall at 100,000/s needs 100,000 slots, and that many are a second of queueing under overload. |
| Refuse once the queue has exceeded throughput × 100 ms for 2 s | In the model, a 1 s stall at 70% load refused 10,710 requests while its queue was already draining. |
| The same, unless the queue is below 95% of its peak | No refusals in that model. On a real cluster offered 300,000 writes/s, of which it completed 99,000 to 184,000, there were no refusals either. The generator has 8,192 connections per gateway, about 100 ms of work, so the backlog stayed in the client. |
| 30 ms in place of 100 ms | A backend whose unloaded latency is above the target would be throttled down to the minimum limit, so the target became the larger of 30 ms and twice the unloaded latency. Sampling that latency at the onset of the load overestimated it (9,949 in flight against 1,500); it is now sampled only after a second with a short queue. A real run on a saturated machine still refused nothing. The likely cause: a noisy queue is usually below 95% of its peak. |
| 30 ms, for 3 s, unless the queue is below half of its peak | Chosen. The model keeps full throughput at twice the capacity, refuses nothing across a 1 s stall, and detects a fluctuating queue. |

The chosen setting is tested in the model and over HTTP with a blocked backend. On a real cluster offered 300,000 writes/s it completed 92,700/s, and 35,000 in the worst second: the limit followed each dip in throughput and deepened it. It now follows the highest throughput of about ten seconds. That gave 106,200/s and 86,000 in the worst second (single runs, with other changes between them).

## Limits

A refusal precedes authentication, but still costs its HTTP round trip, over 25 µs of the gateway's 85 µs per write. Where the gateway's own CPU is the bottleneck, throughput therefore falls under overload. The gateway also sees only requests that have been sent: a client with fewer connections than the limit queues in its own pool and gets no 503.
