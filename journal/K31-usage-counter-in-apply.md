# K31: a large user's first quota holds up the partition

**Found by** [a benchmark of quotas](quotas.md).

**Symptom.** The partition applies nothing for 38 ms for each 100,000 records of the user.

**Cause.** `Apply` scans the user to create the counter.

**Open.** No fix was attempted. The sum could come from a view outside `Apply`, and be committed with its position.

**Test.** `TestKnownIssueFirstQuotaOfALargeUserHoldsUpThePartition` in internal/storage/engine is expected to fail.
