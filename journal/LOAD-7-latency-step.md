# LOAD-7: a delayed link made a gateway refuse writes after 30 s

- **Found by** an independent tester of storage. With 100 ms between a gateway and one storage node, about 14% of the writes got 503, although the capacity was unchanged.
- **Cause:** a queue raised its base latency only while it was short. The longer queue that a delay causes therefore stood, and after 30 s counted as an overload.
- **Fix:** `stepDetector` accepts a new base latency, below 2 s, when the delay is flat for 3 s before and after a jump and the throughput is unchanged.
- **Rejected:** accepting every flat delay at which completions match arrivals. An overload by clients with a bounded connection pool looks the same (`TestRisingDemandIsAnOverload`).
- **Test:** `TestLastingDelayOfALinkRefusesNothing`.
- **Second fix:** the limit was first 500 ms. In the test's model, a step to 700 ms then refused 557,992 of 1.2 million requests, and now none. A delay of 2 s counts as an outage.
- **Remains:** a latency that rises gradually under load still causes refusals after 30 s, until the base latency has followed it. The gateway's measurements cannot tell it from
  an overload: a latency that grows by 3 ms a second and a capacity 0.3% below the demand complete each request at the same time.
- **Rejected for that case:** following a slow rise, which would turn admission off for a demand that grows slowly past the capacity. Shortening the queue as a probe fails
  with many gateways, since the others' queues keep the latency up, and each would then adopt the overload as its base.
- **Cost:** a bounded pool that saturates at once a resource that was within 5% of its capacity is taken for a step. Its requests then wait and are not refused.
- **The second fix does not hold on real processes.** On an overloaded machine, an independent tester saw a step of 700 ms refuse about 45% of the writes in 3 of 3 runs, as 0.4.0 does. By the code, the limit starts before the detector has had its 4 s.
- The original case, a step of 100 ms, failed in 2 of 3 later runs on a shared host. In one of them the refusals began before the step.
