# K1: one rolled-back key node could stop the key service

**Found by** the project's own records, which expected only the loss of a policy change. The outage showed in the simulation.

**Symptom.** One of three key nodes is cut off while the others acknowledge a policy change. One of those stops, and the other restarts on a copy of its directory from before the change. After all three run again, the key service has no quorum until `key-service recover`.

**Cause.** The key group has observers, so the rolled-back replica waits for the stopped voter. The controller's group has none, and elects a leader without the change. When the stopped node returns, its controller replica has a committed entry that the leader lacks. That fails the node's whole Raft host, and so the key replica that the others wait for. Its replacement needs a quorum.

**Fix.** A restarted controller replica votes without a voter that may have a longer log only once the key replica of its node has caught up with a leader (internal/controller/votecheck.go). So it waits whenever that one does, and a node that returns diverged has a key leader through which it rejoins. A diverged controller replica still fails its host, because both groups share the log that the node then discards. [DISK-41](DISK-41-lost-hold.md) and [KEY-41](KEY-41-copies-of-one-history.md) fixed the other parts of K1.

**Test.** `TestRolledBackKeyNodeElectsNoControllerWhileItsKeyReplicaWaits` in test/simulation fails without the fix.

**Cost.** After a restart beside a stopped key node, the controller's election follows the key service's. That delay was not measured.

**Limit.** A rollback that undoes no archived command escapes both groups, so the controller can lose later changes.
