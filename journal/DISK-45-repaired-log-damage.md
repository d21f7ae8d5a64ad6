# DISK-45: repaired damage in the log discarded the store at the next start

**Found by** an independent tester of the operator's tools.

**Symptom.** Bits flipped in the log of one storage node after another. Each time reads repaired the values, and `status` was healthy. After a clean restart all three nodes set their stores aside, and all 4 partitions were lost.

**Cause.** A repair wrote the value to a pack and left the damaged batch in the part of the log that a start replays. The replay fails at a gap in the sequences. Nothing read the rest of that part: dead values, Raft's records and the manifest.

**Fix.** A failed read of a value reports its segment to the Raft host. The host starts a new segment and raises both retention limits to it, so the existing retention flushes the state machines, truncates every
group's log and retires the earlier segments. A clean stop waits up to 10 s for that. `VerifyLog` reads the unretired segments and the manifest from the device, and rewrites a damaged manifest. It runs at the start
of each scrub, and on key and storage nodes after each hour in which no segment was retired.

**Rejected.** A replay cannot skip a damaged batch, because its records cannot be trusted to name their groups.

**Test.** `TestLogDamageThatAReadOrScrubFoundSurvivesARestart`, `TestDamageThatWasFoundDoesNotFailTheNextOpen`.

**Cost.** After damage, a follower that lags behind the retired part needs a snapshot. A verification reads the unretired log, which is 256 MiB by default while no replica lags, and evicts it from the page cache.
Its time was not measured. No format changes.

**A missed reader.** An independent tester of the fix flipped one bit of one value on each replica. The peers found their damage while they served the leader's repair, reported nothing, and discarded their stores
at a clean restart. Only the partition's own read reported a segment. The report is now in the value store, which verifies every payload that is read; the test has a case for it. A peer requests no scrub, because two
damaged replicas would start each other's scrubs without end. A Raft entry that a leader cannot read for a follower still fails that node at once.

## Damage that only the restart finds

**Symptom.** One flipped bit on each of three stopped nodes, each in another value, made all three discard their stores.

**Fix.** The replay continues after a gap, which divides each group's log into fragments. Only the last is known to be current. Before a replica starts, it truncates past the gap if its index has flushed those entries and the map confirms its membership. Otherwise it extends the last fragment backward, with the entries of any replica's fragment that Raft's log matching or both commit indexes tie to it. If the peers have truncated them, that partition alone takes a snapshot. The node then scrubs, and retires the damaged segments.

| Option | Outcome |
|---|---|
| Correct single bits from the CRC | It misses a lost sector, and takes 1 in 128 larger errors in a batch of 4 MiB for a single one. |
| Flush and retire the log at a clean stop | It misses crashes, and a lagging follower would need a snapshot after each restart. |
| Keep only the prefix before the gap | With gaps on all replicas, it silently loses every later write. |
| Rewrite the batch in place | It moves the intact values of that batch, to which the index points. |
| Repair in `Open` | A store that is behind its watermark, or of a replaced incarnation, would be changed before the controller has judged it. |

**Test.** `TestUnreadLogDamageOnEveryNodeDiscardsNoStore` in test/simulation, and `repair_test.go` in internal/replication/multiraft. The tester's script discarded 3 of 3 stores before, and read every note afterwards.

**Cost.** One RPC and one kind of record, from cluster version 6. An intact log gets one small record more around each election. With a gap on one node and another voter down, a partition waits for that voter, as it did before.

**Limit.** A node still sets its store aside if the manifest is damaged, if a segment is missing, truncated or answers EIO, if the gap held a group's only state record, or if no replica has an entry that its own index lacks. A key node rejoins after any gap.

**Two faults of that fix,** found by an independent tester of it.

- An idle partition's last entry is not stored as committed. If an election followed the gap, nothing tied that entry to the next, on any replica, and the stores were discarded after all. A record around an election now names the term of the preceding entry (`TestGapBeforeAnElectionNeedsNoPeer`).
- A replica whose last entry was in the gap treated it as a torn write, and voted for a shorter log after 10 minutes. A gap proves that the batch was synced, so that wait no longer ends by itself (`TestWaitForTheOnlyCopyOfAnEntryInAGapHasNoTimeout`).
