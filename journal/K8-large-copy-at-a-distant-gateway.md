# K8: large copies fail at a gateway that is far from the storage nodes

**Found by** the simulation of [OBJECT-59](OBJECT-59-long-copies.md).

**Symptom.** With a delay of 700 ms each way, 6 of 6 copies of 48 MiB in a versioned bucket got `ServiceUnavailable`, which blamed a change of the object. Nothing else wrote it. With that delay one way, as first recorded, 8 of 8 succeeded. With 1 s each way, the copy got a plain `ServiceUnavailable`, which was not traced.

**Cause.** By reading: the early response starts after 3 s, before the reads that choose the version ID have ended. It then has no ID, and `Supervisor.Confirm` refuses every later one.

**Open.** No fix was attempted. The early response could wait for the ID.

**Test.** `TestKnownIssueLargeCopyFailsAtADistantGateway` in test/simulation is expected to fail.
