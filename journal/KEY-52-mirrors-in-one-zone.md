# KEY-52: two mirrors stayed in one zone after an outage

**Found by** an independent tester of copies and rollbacks.

**Symptom.** After a zone's outage of 100 s, two of the three mirrors stayed in one zone, and `status` was healthy.

**Cause.** Mirrors moved only when one had failed.

**Fix.** Every 10 s, while the repository and the mirrors are current, the leader looks for a partition whose working voters span more zones, and prefers the one that needs the fewest new bases. The zones come from the controller's archived state.

**Test.** `TestMirrorsMoveToAPartitionInMoreZones`.

**Cost.** One or more new bases after a zone has returned. A node that failed as a mirror is still not chosen for 10 minutes.
