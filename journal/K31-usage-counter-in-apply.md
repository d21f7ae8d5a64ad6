# K31: a large user's first quota held up the partition

**Found by** [a benchmark of quotas](quotas.md).

**Symptom.** The partition applied nothing for 38 ms for each 100,000 records of the user.

**Cause.** `Apply` scanned the whole user to create the counter.

**Fix.** From cluster version 6, a commit counts at most 2,048 records, and stores the last key in the counter. A write up to that key updates the counter, and a later one is counted when the scan reaches it.
While records remain, the commit is refused, and the gateway sends empty commits until the counter is complete.

**Rejected.** A sum from a view outside `Apply`. It holds only if the user has not changed since, so a user who keeps deleting could never get a counter.

**Tests.** `TestUsageCounterIsBuiltInStepsBetweenWrites` in internal/storage/engine, and `TestFirstQuotaOfALargeUserIsCountedInSeveralCommits` in test/simulation.

**Cost.** One step takes 0.5 ms (`BenchmarkCountUsageStep`, on a busy machine). The user's own first write waits for a commit for each 2,048 records.

**Not fixed: a reading batch that starves.** Its scan for changes must fit one reply of 4 MiB, so its own objects must change by that much during every attempt. With large objects that takes over a dozen of 10,000 parts each. That was not reproduced.
Leaving their chunk lists out of the reply was rejected: a rename plans from the same snapshot, and would write back a partial record, as in OBJECT-62.
