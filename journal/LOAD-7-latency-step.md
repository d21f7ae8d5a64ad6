# LOAD-7: a delayed link made a gateway refuse writes after 30 s

- **Found by** an independent tester of storage. With 100 ms between a gateway and one storage node, about 14% of the writes got 503, although the capacity was unchanged.
- **Cause:** a queue raised its base latency only while it was short. The longer queue that a delay causes therefore stood, and after 30 s counted as an overload.
- **Fix:** `stepDetector` accepts a new base latency, up to 500 ms, when the delay is flat for 3 s before and after a jump and the throughput is unchanged.
- **Rejected:** accepting every flat delay at which completions match arrivals. An overload by clients with a bounded connection pool looks the same (`TestRisingDemandIsAnOverload`).
- **Test:** `TestLastingDelayOfALinkRefusesNothing`.
- **Remains:** a latency that rises gradually under load, or beyond 500 ms, still causes refusals until the base latency has followed it.
- **Cost:** a bounded pool that saturates at once a resource that was within 5% of its capacity is taken for a step. Its requests then wait and are not refused.
