# K69: requests paid a slow node's round trip after it had handed over

**Found by** repeating `TestDelayedZoneBlamesNoOtherZone`, which failed 1 of 170 runs.

**Cause.** A gateway learns of a handover only from the former leader's refusal. Its first call to each such partition took 300 ms, however long after the handover it came.

**Fix.** While the presumed leader reports itself slow, one call in 200 ms goes to a healthy replica first, which serves it or names the leader.

**Test.** `TestHealthyReplicaIsAskedBeforeASlowLeader`. In the scenario, at least 8 of 40 runs had a slow request after 2 s, and none of 40 with the fix. The unchanged scenario passed 500 of 500 runs.

**Cost.** Up to five redirects a second for each gateway and partition whose slow leader keeps leading.
