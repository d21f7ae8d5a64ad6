# K45: a rollback to a time in an idle period was refused after a controller failover

**Found by** a review of the restore points.

**Symptom.** `--at` with `--rollback` or `--overwrite` was refused, although nothing had been written since the selected restore point.

**Cause.** Only the leader knew of the rounds that had found no change.

**Fix.** It commits their recovery point to the controller log, at most every 10 s. The other half of K45 is open: the gap is still that of all users, so a lagging partition refuses a time for the users of the others. The message names the ID that is accepted.

**Test.** `TestRollbackToAnIdlePeriodIsAcceptedAfterAFailover`.

**Cost.** One log entry in each idle round, from cluster version 6.
