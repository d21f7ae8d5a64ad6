# K8: large copies failed at a gateway that was far from the storage nodes

**Found by** the simulation of [OBJECT-59](OBJECT-59-long-copies.md).

**Symptom.** With a delay of 700 ms each way, 6 of 6 copies of 48 MiB in a versioned bucket got `ServiceUnavailable`, which blamed a change of the object. Nothing else wrote it.

**Cause.** The early response started after 3 s, before the reads that choose the version ID had ended. It then had no ID, and `Supervisor.Confirm` refused every later one.

**Fix.** The early response of a large copy or completion waits for the ID.

**Test.** `TestLargeCopyAtADistantGatewayNamesItsVersion` in test/simulation.

**Cost.** The first byte of such a response can come later than 3 s. The stall timeout of 10 s bounds that wait.

**Limit.** With 1 s each way, an earlier run got a plain `ServiceUnavailable`, which was not traced.
