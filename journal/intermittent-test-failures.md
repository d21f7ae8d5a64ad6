# Intermittent test failures

Developers saw them on a machine with 32 cores and a load average of several hundred. The first three causes are also in 0.4.0.

- **`TestCatchUpWaitsForThePacerUnlessCommitsNeedIt/log` timed out.** `ListCatchingUpNodes` omitted a follower one second after its log read was queued, even if the read still waited for the pacer. A queued read now counts. The test pauses for two seconds; a pause of 2.5 s made it fail before the fix. Wrong guess: the new wait for silent voters (DISK-6).
- **`startTestCluster` in internal/controller failed at its first commit.** The timeout of that one request had to cover the whole start. It failed in 4 of 9 starts, and in 5 of 9 concurrent starts of 0.4.0. The setup now waits until each partition answers. In 40 further starts of each, the median was 1.7 s for both.
- **`TestRestoreOfLostPartitionsOmitsOnlyTheDamagedPhoto` restored everything, once.** `harness.FlipBit` took the byte's old value from its caller, and seven callers passed 0. That wrote a constant, which leaves one ciphertext in 256 intact. It now reads the byte (`TestFlipBitChangesOneBitOfEveryValue`). This explains the symptom, but the failure itself did not recur.
- **`TestSweepSparesChunksWhileAReturnedReplicaIsKept` found no upload.** It waited for the chunk in each member's file, but a member lists a chunk only after its sync. It now waits for the listing. The cause is inferred from the code.
- **`TestScanCanCarryOnPastDamagedRecords` got no error.** It changes one node's index, and had not made that node the leader.
- **`TestNodesThatMissedReplacementFindTheNewMember` lost its majority.** It killed two nodes while the group had six voters and one was paused. It now waits for the end of the replacement.
- **`TestAncestryOfABusyPartitionKeepsItsDeletions` got an expired session** after its recovery, which is a permitted answer. It now repeats the commit.
- **`TestRecordsSpreadOnlyAsTheirLoadGrows` timed out twice** on an overloaded machine, with 12 and 19 of 24 partitions. It needs about 120 requests/s, which its four writers probably did not reach. It now has readers too; its limit and checks are the same. A lower limit is not allowed.

Two other failures were bugs: [KEY-35](KEY-35-destruction-forgotten-at-restart.md) and [LOAD-13](LOAD-13-lost-timeout-response.md).
