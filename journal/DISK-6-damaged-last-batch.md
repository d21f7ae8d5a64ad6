# DISK-6: one replica that lost its last writes elected a stale leader

- **Found by** an independent tester of the known storage limits. A and B acknowledged a write, B crashed and lost it, and B and C elected a leader while A was paused.
- **Cause:** the log took an unreadable last batch for a torn write, and a restarted replica waited only 500 ms for the other voters' positions.
- **Fix for damage:** the replay reports a last batch with a bad payload or one bad header field. Each replica of that log then votes only for the longest log, and only once the voters that have not answered, with those that are damaged too, are no majority. The mark is stored until the replica has caught up.
- **Tests:** `TestDamageToLastBatchIsReported` in internal/replication/wal; `TestDamagedLastBatchLosesNoEntry` and `TestMajorityResumesAfterTornWrite` in internal/replication/multiraft.
- **Cost:** a torn write looks the same. If another of three voters is down at that time, the group waits for it for up to 10 minutes, where it waited 0.5 s. Without a bound, a power loss with one dead node would block receipts for ever. Older releases ignore the new log record and message flags.

## Partly fixed: a rollback that leaves no evidence

Take two histories. In the first, B crashes with an intact disk, no write is pending, and A is dead for good. In the second, A and B acknowledge a write, B returns on a copy from just before it, and A is paused. B's disk, C's disk, the watermarks and all messages are the same in both. The first requires that B and C elect a leader, and the second that they do not. Only a third synchronous witness of every write tells them apart, and then a majority no longer suffices for a write.

A wait can only move the limit. After a crash, a partition's replica now waits 30 s for a silent voter (`TestRolledBackReplicaWaitsForSilentVoter`). That costs 30 s of availability when one node crashes while another is cut off or without power. The write is still lost if A's process is down, if A stays silent for longer, or in a key node's group, where the wait would outlast the gateways' leases. A first version also waited after a clean stop, and failed `TestIncrementsApplyExactlyOnceAcrossLeaderFailures`.

When A returns, its copy is now kept and reported (DISK-7). The same holds for damage while A stays away for more than 10 minutes.

## Gateways as the third observer

The argument above assumes that only replicas know of a write. The gateway that acknowledged it does too, at no cost to the write. It used to compare only indexes, after the election, and a new leader reuses those.

- **Fix:** replies name the leader's last applied entry, with its incarnation and term. A recovering replica asks the gateways before it votes without a voter that may have a longer log. A gateway has each new leader confirm its entry, and otherwise refuses the partition's range.
- **Tests:** three in internal/storage/partition, and `rollback_test.go` in the simulation. Without the vote's check and the gateway's, the two tests of a loss fail, and the simulation's history is not linearizable. The script of the known issue passed its 3 attempts.
- **Cost:** about 10 bytes in each reply, one allocation for each call of `Apply`, and one more round trip for each gateway and partition after an election. A silent gateway delays a restarted bare majority by up to 30 s. Throughput was not measured. Product code: 509 lines added, 10 deleted.

| Option | Outcome |
|---|---|
| Take the incarnation from the gateway's map | A reply of the earlier group could be attributed to the later one, and its high term would block elections for good. The reply names the incarnation. |
| Wait until `partition recover` | That command does not apply to a partition with two of three voters. `node remove --force` of the holder ends the wait. |
| Start the query after the wait for silent voters | The two waits would add up to 60 s. They overlap. |
| End the 10-minute wait after a torn write once every gateway has answered | Not built. Key nodes commit fences and holds, which no gateway sees, and a receipt relies on its fence. |
| Let key nodes refuse a partition too | They would block receipts until a restart. Only gateways refuse. |

**Remains:** if the gateways that saw the write have restarted or stay unreachable too, the two histories above are identical again.

## Regressions of the first fix

An independent tester of disks found these.

**A full disk.** With one node stopped, 4 s of ENOSPC on another left a torn batch, and every partition waited for the stopped node. The writer knows that it never acknowledged a batch whose write failed, so it now zeroes that batch's first block. The tester's script resumed writes after 3 s (`TestFailedWriteIsNotReportedAsDamage` in internal/replication/wal). The wait remains if the overwrite fails too, as it may on a copy-on-write filesystem, or if only the sync fails and leaves a partial batch.

**A clean restart (partly explained).** With the third node paused, 2 of 19 restarts after SIGTERM stopped writes, one of them for 39 s. One cause was found by reading the code: every start adds a segment, so retention may rewrite a group's state before the group starts. That erased the mark of the clean stop. The rewrite now keeps it (`TestStateRewritePreservesTailStatus` in internal/replication/multiraft). This fits the 39 s stall. The other one followed a node's first restart, which triggers retention only with less than 32 GiB free. Neither stall was reproduced, so another cause may remain.

**A torn write (DISK-26).** An independent tester of power loss stopped one of three key nodes and cut the power of another. The cluster served nothing for 779 s, because the 10 minutes were counted in ticks, which a busy host stretches. They are now measured in time (`TestMajorityResumesAfterTornWrite`). The wait itself is the cost above: in a recycled segment, the unwritten part of a torn batch holds old data and cannot be told from damage. A [later fix](DISK-26-torn-write-beside-a-stopped-voter.md) ends it for a voter that was down before.

**A rollback across a split.** An independent tester noticed that a gateway which had written only to a split's child observed nothing of the parent. In the simulation, the rolled-back and the stale replica then elected a leader without the split,
and one partition stayed unavailable after the holder returned, in 2 of 4 runs. At its first reply from a partition, a gateway now fetches the entries that created it, which costs one round trip
(`TestGatewayThatUsesOnlyTheChildObservesTheSplit`, `TestRollbackAcrossASplitLosesNoWriteToTheChild`).

At first a node kept those entries only in memory, so the gap remained if the child's leader had restarted since the split, or came from a snapshot. In the simulation, with a restart of the leader and of the gateways after the split,
one partition stayed unavailable for good (`TestRollbackAcrossASplitLosesNoWriteAfterARestartOfTheLeader`). The split now appends its entry to the child's replicated state, after those of the earlier ancestors, and the map in memory is gone.
`TestGatewayObservesAllAncestorsThroughALeaderThatAppliedNoSplit` covers two generations, after a restart and after a snapshot. The state grows by about 15 bytes for each ancestor, and no request does more work.

| Option | Outcome |
|---|---|
| Take the entry from the child's `Origin`, or from its log's base | The first applied entry clears the origin, compaction moves the base, and neither names the parent. |
| Take it from the `Splits` of the parent's state | The child's leader need not have a replica of the parent. |
| Take it from the placement map | The map has a generation, but no log position by which a voter could judge a candidate. |
| Let each replica check the cluster version when it applies the split | Replicas would differ, and release 0.5.0 cannot read the new state. A flag in the split's entry decides for all. |

A split from below cluster version 5 is not recorded. That version is enabled only while every storage node sends heartbeats, and their watermarks reveal a rollback to an earlier time.
