# LOAD-7: a delayed link made a gateway refuse writes after 30 s

- **Found by** an independent tester of storage. With 100 ms between a gateway and one storage node, about 14% of the writes got 503, although the capacity was unchanged.
- **Cause:** a queue raised its base latency only while it was short. The longer queue that a delay causes therefore stood, and after 30 s counted as an overload.
- **Fix:** `stepDetector` accepts a new base latency, below 2 s, when the delay is flat for 3 s before and after a jump and the throughput is unchanged.
- **Rejected:** accepting every flat delay at which completions match arrivals. An overload by clients with a bounded connection pool looks the same (`TestRisingDemandIsAnOverload`).
- **Test:** `TestLastingDelayOfALinkRefusesNothing`.
- **Second fix:** the limit was first 500 ms. In the test's model, a step to 700 ms then refused 557,992 of 1.2 million requests, and now none. A delay of 2 s counts as an outage.
- **Remains:** a latency inside the storage tier that rises gradually under load still causes refusals after 30 s, until the base latency has followed it. The gateway's measurements cannot tell it from
  an overload: a latency that grows by 3 ms a second and a capacity 0.3% below the demand complete each request at the same time.
- **Rejected for that case:** following a slow rise, which would turn admission off for a demand that grows slowly past the capacity. Shortening the queue as a probe fails
  with many gateways, since the others' queues keep the latency up, and each would then adopt the overload as its base.
- **Cost:** a bounded pool that saturates at once a resource that was within 5% of its capacity is taken for a step. Its requests then wait and are not refused.
- **The second fix did not hold on real processes.** On an overloaded machine, an independent tester saw a step of 700 ms refuse about 45% of the writes in 3 of 3 runs, as 0.4.0 does.
- The original case, a step of 100 ms, failed in 2 of 3 later runs on a shared host. In one of them the refusals began before the step.

## Third fix: jitter, and the round-trip time

A log of every interval on real processes, and a seeded model with four batches in flight and a noisy latency, showed two causes.

- **Jitter hid the step.** One slow second beside the step made the detector miss it for good. It now rejects a plateau only if the *newest* window is high, as in a growing queue. For a delay that only grows the rule is the same as before.
- **Refusals sustained themselves.** A step of 700 ms began with a stall of 2.7 s, probably a ping timeout and a reconnection, which rightly started the limit. At the limit of 64 the base latency then rose by 1 ms a second, so it would have needed over 10 minutes.
  A gateway now pings the leader on the control lane while a queue stands, and the target delay includes the lowest of three round trips. That figure contains no partition's queue.

Seeds of 40 with refusals, in the model with strong jitter and no pings:

| Rule | Step of 100 ms | 300 ms | 700 ms | Outcome |
|---|---|---|---|---|
| Before | 17 | 21 | 16 | |
| No limit for 5 s while a step is undecided | 17 | 21 | 16 | Rejected. Most refusals began at 30 s, after a missed step. `TestLastingChangeIsAnOverload` and `TestFluctuatingQueueIsAnOverload` fail. |
| Twice the tolerance for a plateau | 6 | 9 | 7 | Rejected. `TestRisingDemandIsAnOverload` fails. |
| Adopt the latency seen at the minimum limit, if the throughput has halved | 17 | 21 | 16 | Rejected. It ends the refusals sooner, but gateways adopt each other's queues: with 16 of them and a capacity of 36% of the demand, the latency reached 9.2 s against 0.8 s. |
| Only the newest window counts | 2 | 3 | 3 | Chosen. |

Refusals among about 140,000 writes at 2,000 a second, on real processes. These are single concurrent runs at a load average of about 700 on 32 cores:

| Step | Before | After |
|---|---|---|
| 250 ms | 35,945, in every second to the end | 4,906, in 9 of the seconds |
| 700 ms | 50,429, in every second to the end, and some before the step | 16,653, in 24 of the seconds |

The original case, 100 ms at 12,000 writes a second, passed 4 of 4 runs on real processes, each with about 840,000 writes and no refusal. The build before this change also passed its one run on a quiet host.

- **Tests:** `TestLatencyStepWithJitterRefusesNothing`, `TestRisingRoundTripTimeRefusesNothing`, `TestRefusalsEndAfterAStallThatLeavesTheLinkDelayed`, and `roundtrip_test.go` in the storage client.
- **Cost:** one new call, up to four times a second from a gateway to each leader whose queue stands. A node of 0.4.0 refuses it, which leaves the former behavior. A delay that pings share, such as a saturated link's buffer or a full run queue, no longer counts as overload.
- **Remains:** the refusals from a reconnection until three pings have returned.

## Attempt: refuse only on a measured backlog

A write overload could start only while a full batch waited in the gateway, or an open one had waited too long. The script delays replies by 40 ms more each second, at 400 writes a second. These are single runs on a shared machine.

| Rule | Refused and succeeded in the script | Connections, of 800, that a partition at half the needed speed holds in the model |
|---|---|---|
| Latency (kept) | 4,984 and 13,097 | At most 200 |
| Backlog, or a wait of 1 s | 805 and 17,317 | 628 |
| Backlog, or a wait of 2 s | 0 and 17,911 | 745; a user's flood also caused 13 refusals of others |

The attempt was undone, because it trades refusals in one partition for the starvation of all others. Four batches hold 4,096 writes, so the clients' connections run out before a batch is full.

A queue time from the storage node was not built. With group commit, a write waits for one sync whether the disk is slow to answer or out of bandwidth, so that time is the same in both cases.
Telling them apart needs the utilization of the CPU, the disk and the links of all three replicas. The gateway-wide queue judges by latency too, and would need the same.

## Fix: a trial that refuses nothing

The gateway's passive measurements could not tell the two cases apart, but an experiment can, and [a window](admission-control.md#measured-queues-in-place-of-latency) makes it without a refusal.
All gateways see the same latency, so they make it at about the same time, and repeat it by the wall clock. The step detector is deleted.

- **The script** with a delay that grows by 40 ms a second: 18,178 writes, and no refusal (one run). It was removed with the known issue.
- **Tests:** `TestRisingLatencyOfAllDisksRefusesNothing` in the simulation, and `TestRisingLatencyRefusesNothing` for 1 to 48 queues.
- **Cost:** a trial delays requests by twice the latency and 0.5 s. At a latency of 1.8 s, the p99 doubles.
- **By design,** a partition that is slower than 500 ms while another is fast still gets refusals, because it would hold the connections of all others.
