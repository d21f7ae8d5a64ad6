# STATUS-1: `status` and `safe-to-stop` counted a replica that was cut off from its peers

- **Found by** two independent testers, of the operator's tools and of records.
- **Symptom:** storage-3 reached the key nodes but no storage node. `safe-to-stop storage-1` said yes, every request got 503 after the stop, and `status` showed 0 unavailable partitions.
- **Cause:** a voter counted unless its own node listed it as recovering, which ends at its first catch-up after a start.
- **Fix:** a heartbeat lists stale replicas: the node's own that do not run or know no leader, and the lagging members of the partitions that it leads. A replica must stay stale for 1.5 s, so
  that a leadership transfer changes no count. Every user of `countHealthyVoters` leaves those out. An idle group needs up to 7 s to detect a failed link, so `safe-to-stop` and `node remove` also
  call each storage node, which calls its peers. A majority counts only if one of its nodes reaches the others, which also covers a failed link between two followers.
- **Test:** `TestReplicaIsolatedFromItsPeersIsNotHealthy`.
- **Cost:** one heartbeat field and one RPC; nothing replicated. Each command makes one call to each storage node, and one from each of those to each peer. A partition with a stale replica does not split.
  A 0.4.0 node is not called and reports nothing, so that a rolling upgrade proceeds; a failed link between two such nodes goes unnoticed.
- **Rejected:** counting a partition only on its leader's report. A leader that is cut off from the controller alone still serves, and its partitions would have been called unavailable.
