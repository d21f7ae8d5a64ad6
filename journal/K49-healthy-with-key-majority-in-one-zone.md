# K49: the verdict was healthy although one zone had a key majority

**Found by** the project's own records.

**Symptom.** `status --check` exited with 0, although the loss of one zone would lose all data. Conversely, "possibly incomplete" volumes kept the verdict critical although no object lacked a chunk.

**Cause.** Weak configurations did not count in the verdict. Only an old disk's return or the deletion of every object in a volume ended its [incomplete state](DISK-22-incomplete-count.md).

**Fix.**

- A key majority in one zone or on one host is `degraded`, except in a `dev` cluster, whose key nodes always share a host.
- Once such a volume is fully replicated again, the controller waits 30 s and four repair delays, and has the partitions look up every chunk in it that an object or held copy refers to. If none is missing, the count ends. Otherwise it repeats the check.

**Tests.** `TestKeyMajorityInOneDomainIsDegradedOutsideDevelopment` in internal/controller, and `TestVolumeIsPossiblyIncompleteOnlyWhileItLacksAChunk` in test/simulation.

**Cost.** `status --check` fails for a cluster whose key nodes are in fewer than three zones or hosts. Each check of volumes reads every partition's index, and needs cluster version 6.

**Limit.** An upload that lost a chunk and commits only after the check is found by a read or a scrub.
