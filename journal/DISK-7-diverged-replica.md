# DISK-7: a diverged replica counted toward majorities

- **Found by** an independent tester of the known storage limits, after DISK-6. Later writes had one copy, the former leader never caught up, and a gateway answered 503 for good.
- **Cause:** etcd/raft answers an append below the commit index with that index, without comparing terms. The gateway refused answers below an index that it had seen, and the idle log never got there.
- **Fix:** each response names the follower's last committed entry. If the leader's history excludes it, the leader drops the response and tells the follower. A storage node saves that one replica as a returned replica and starts it empty; a key node rejoins. The leader appends empty entries up to the lost index, so gateways resume.
- **Rejected:** retiring the whole store. The node that rolled back may be rejoining at the same time, and their other partitions would lose a majority.
- **Remaining:** a leader remembers the terms of truncated entries only since its own start. If it has truncated the conflict and restarted before the replica returns, it cannot see the divergence. Nor can it if the rollback undid a vote, so that both leaders had one term, and its log is already the longer one. A gateway that saw the lost entries waits for that replica, or for other gateways' writes.
- **Wrong guess:** entries of the leader's own term were first exempt from the check. The second test showed that a rollback can reuse a term.
- **Tests:** `TestDivergedReplicaCountsTowardNoMajority` in internal/replication/multiraft, `TestDivergedReplicaIsKeptAndRebuilt` in internal/controller.
- **Cost:** two fields of existing messages are now filled. Nodes of 0.4.0 leave them empty and are not checked.
