# K49: the verdict is healthy although one zone has a key majority

**Found by** the project's own records.

**Symptom.** `status --check` exits with 0, although the loss of one zone loses all data. Only the line `Key majority` and its alert say so.

**Cause.** Weak configurations do not count in the verdict.

**Open.** No fix was attempted. It could be `degraded` if the nodes span three zones, as [for volumes](DISK-40-volume-majority-in-one-zone.md).

**Test.** `TestKnownIssueKeyMajorityInOneZoneIsHealthy` in test/simulation is expected to fail.
