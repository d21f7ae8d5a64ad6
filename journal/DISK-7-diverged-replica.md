# DISK-7: a diverged replica counted toward majorities

- **Found by** an independent tester of the known storage limits, after DISK-6. Later writes had one copy, the former leader never caught up, and a gateway answered 503 for good.
- **Cause:** etcd/raft answers an append below the commit index with that index, without comparing terms. The gateway refused answers below an index that it had seen, and the idle log never got there.
- **Fix:** each response names the follower's last committed entry. If the leader's history excludes it, the leader drops the response and tells the follower. A storage node saves that one replica as a returned replica and starts it empty; a key node rejoins. The leader appends empty entries up to the lost index, so gateways resume.
- **Rejected:** retiring the whole store. The node that rolled back may be rejoining at the same time, and their other partitions would lose a majority.
- **Two triggers that the first fix missed.** A leader forgot the terms of truncated entries at a restart. It now stores the first entries of the last 16 terms, and passes them on with a snapshot. A rollback that undid a vote let two leaders share a term. A restarted replica that would vote without every voter's report now raises its term to the Unix time in milliseconds first, and at least by 256. A first version only added 256; an independent tester of elections rolled that skip back too, and lost 10 to 14 of 48 writes.
- **A fault of the first fix,** found by reading: a replay kept the terms of a removed replica, which could mark a lagging follower of the restored partition as diverged.
- **Limit:** the write itself is lost, which is DISK-6. A gateway that saw it waits for the diverged replica, or for other gateways' writes. A replica that stays away for 16 further terms is overwritten by a snapshot, without having counted.
- **Wrong guess:** entries of the leader's own term were first exempt from the check. The second test showed that a rollback can reuse a term.
- **Tests:** `TestDivergedReplicaCountsTowardNoMajority`, `TestRollbackOfAVoteReusesNoTerm` and `TestTermStartsOutliveTheirSegmentsButNotTheirReplica` in internal/replication/multiraft, `TestDivergedReplicaIsKeptAndRebuilt` in internal/controller.
- **Cost:** two fields of existing messages are now filled. Nodes of 0.4.0 leave them empty and are not checked. Each truncation writes up to 32 records without entries, which 0.4.0 ignores. An election after a restart takes a second round if a voter is down, and its term then takes 6 bytes in each message.

## A leadership transfer bypassed the recovery

- **Found by** the release check. In 1 of 203 runs of `former-leader-never-catches-up`, PUT and GET got 503 although `status` and `safe-to-stop` saw no fault. That run kept no logs.
- **Wrong guess:** a replica that counts as current but cannot vote. The script's steps passed 120 seeds of the cluster simulation, with random roles, pauses, CPU starvation and slow syncs; its pauses do not stop timers.
  The run's duration excludes that guess. Without a majority the last requests take 40 s, which with the script's sleeps exceeds the 123 s of that run. So the gateway refused at once, as it does after the loss of an entry.
- **Cause:** `MsgTimeoutNow` started a campaign without the checks of the recovery. A leader that resumes from a pause still counts the restarted follower as caught up, and may hand over before a heartbeat reveals the loss.
  The follower then won with its own vote and the stale replica's, **without an acknowledged write**. The former leader was kept as a returned replica and rebuilt, so `status` counted no partition as under-replicated.
- **Fix:** a recovering replica ignores a transfer until a leader has sent it a commit index and it may vote for its own log. The leader abandons an ignored transfer after 400 ms.
- **Evidence:** a build that forced the transfer to arrive before the first heartbeat gave the release check's exact output in 3 of 4 runs on real processes, and with the fix in 0 of 4.
  An unmodified binary did not lose the race in 12 runs with a SIGTERM to the paused leader. That the original run had this cause is therefore an inference.
- **Test:** `TestTransferElectsNoReplicaThatLostEntries` in internal/replication/multiraft/core. All 12 seeds fail without the fix.

## A suspicion that did not hold

A second reader of the transfer guard noted that a stale heartbeat or append could set the restarted follower's `catchUpIndex` below the lost entry, which would let `canAcceptTransfer` pass.
The test drops every message of the leader but the transfer, so it does not cover that ([K77](K77-guards-without-a-test.md)).
