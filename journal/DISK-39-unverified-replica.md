# DISK-39: a restarted replica helped to commit before it had checked its log

**Found by** an independent tester of replication, in three ways. One is the suspicion at the end of DISK-7.

**Symptom.** One damaged or rolled-back disk, beside a replica that was down for a while, lost an acknowledged write, although the gateways kept running.

1. A paused leader resumed in its old term, and the rolled-back follower acknowledged its appends.
2. An acknowledgment of the follower's previous process arrived after the new process had caught up, and committed an entry that only the leader had.
3. A rollback across a split left the child's replica empty, and it voted without any check.

**Cause.** The recovery guarded only votes, and any leader's first message ended it. Messages named no process. An empty log has no voters to wait for.

**Fix.** `Replica.isLogVerified` is the one predicate, and the package comment of internal/replication/multiraft/core states the invariant.

- Until it holds, a replica acknowledges only committed entries. It therefore catches up at full speed, and knows the leader's membership when it decides.
- Without conclusive reports it deposes the leader by a skip of terms, so the checks of a vote decide, and a lost vote cannot give a term two leaders.
- From cluster version 6, each message has a stamp that ties it to the current starts of both nodes.
- An empty replica compares logs with the replicas of the map, and asks the observers.

**Two more ways,** which the new tests found in the first version of the fix. The code of 0.6.0 has both.

- A heartbeat named only the index that the follower had acknowledged. A rolled-back follower with as many entries of another term applied those as committed. A heartbeat now names the term too.
- After a rollback across a membership change, all voters that the replica knew reported, but the lost entry was on one that it did not know (1 of 3,000 seeds). Reports now name the sender's last membership change.

| Option | Outcome |
|---|---|
| A boot count in each message | A rollback reuses the count, and an empty store starts at 1. |
| A nonce that the leader echoes (DISK-7) | It covers neither way 1 nor way 2. |
| Refuse appends until the log is verified | The replica would judge the reports by its own, possibly rolled-back membership. |
| Accept the old leader once the gateways agree | The replica may have voted for another leader, whose uncommitted entries would later overwrite committed ones. |

**Tests** in that package, which all fail without the fix:

- `TestEveryScheduleWithOneFaultyDiskKeepsCommittedEntries` runs real replicas through all 3,087 schedules of three phases with pauses, crashes and one restored disk, for five pairs of group and fault. It does not enumerate message orders.
- `TestSimulatedDiskFaults` adds rollbacks, damaged tails and lost splits to the random faults. More than a third of its 200 seeds failed.
- `TestDeposedLeaderCommitsNothingInItsTermWithARolledBackVoter`, `TestAcknowledgmentOfAnEarlierStartCommitsNothing` and `TestRollbackAcrossAMembershipChangeLosesNoEntry`.

The cluster simulation has `TestRollbackFaults` and `TestPairsOfFaults`. The tester's script for way 2 requires that the stale acknowledgment commits the write, and otherwise ends with a setup error. A copy that accepts 503 there passes.
`TestSparseWriteCostsOneAppendPerFollower` did not count the heartbeats of a leader's quorum check, and failed 44 of 1,000 seeds before this change. It now counts them exactly, and allows at most two rounds.

**Cost.** 16 bytes in each Raft message. Milliseconds from the kill of a storage node to the first write, in the cluster simulation's virtual time, with two seeds unless stated:

| Case | Restart after | Before | After |
|---|---|---|---|
| All up, a follower is killed | 0.1 or 2 s | 1 | 1 |
| All up, the leader is killed (14 kills, 4 seeds) | 0.1 to 2 s | 101 to 277 | 107 to 271 |
| One down, the follower is killed | 0.1 s | 132 to 156 | 215 |
| One down, the leader is killed | 0.1 s | 701 to 761 | 615 to 830 |
| One down | 2 s | 2,534 to 3,418 | 2,541 to 3,914 |

The third row pays for one election. A first version also waited 500 ms there for the stopped voter, which real processes showed.

A follower that crashes while another voter is silent, and restarts before its leader steps down, now stops the partition for 2.3 s instead of 0.2 s (real processes, three runs), or for 10 minutes after a torn write. The first version of the fix waited 30 s there, which an independent tester found. A leader's heartbeat now ends that wait, and the observers show whether the leader was deposed (`TestFollowerThatCrashesBesideASilentVoterResumesWithItsLeader`, `TestRolledBackFollowerOfADeposedLeaderWaitsForTheSilentVoter`).

**Limits.** Below cluster version 6, messages have no stamp. [K1](K1-rolled-back-controller-replica.md) describes what a rollback can still cost the controller's group.
