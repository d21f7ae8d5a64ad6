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

**Limit.** A crash between the discovery and the retirement, or damage that nothing has found, still costs that node its store. `safe-to-stop` does not read the log.

**Expected failure.** `unread-log-damage-discards-stores` in test/knownissues shows what remains. One flipped bit on each of three stopped nodes, each in another value, makes all three discard their stores.

**A missed reader.** An independent tester of the fix flipped one bit of one value on each replica. The peers found their damage while they served the leader's repair, reported nothing, and discarded their stores
at a clean restart. Only the partition's own read reported a segment. The report is now in the value store, which verifies every payload that is read; the test has a case for it. A peer requests no scrub, because two
damaged replicas would start each other's scrubs without end. A Raft entry that a leader cannot read for a follower still fails that node at once.
