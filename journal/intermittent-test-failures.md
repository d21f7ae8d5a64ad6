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
- **`TestCheckerCatchesMutatedBinary` failed in CI,** whose output was cut off. On a busy machine `lose-writes` timed out in 1 of 3 runs, with 38 of 40 uses: the bug hit one write in 20, so 40 uses needed about 25,000 requests within 2 minutes. `ignore-conditions` needed about 20,000. Each bug now stays planted until `history.CheckSnapshot` finds its violation, but for no more uses than before, and the timeout applies to each use.
- **`TestCheckerCatchesConfirmationsWithoutQuorum` could miss its stale read,** if the isolated node led none of the partitions of its 32 users or their reads timed out. It now adds users until the violation is recorded. This was found by reading the test.
- **`TestAnotherBackupResetsOnlyUsersWhoHaveNotWritten` and `TestRepairAndExpiryNeitherAreNorHideChanges` got "not the leader".** A sync of one second, or 350 ms of silence, rightly moves leadership, and dozens of tests in internal/storage/partition address one replica as the leader. The fill helpers now follow the leader. That package's clusters also set `HasStableLeadership`, except in the six tests of repeated faults, which keep the production timers.
- **`TestMigrationSurvivesPowerLossesWithoutLeakingChunks` timed out.** It moves 40 blobs one at a time: 7 s in all on an idle disk, and 29 to 61 s with 50 to 250 ms added to the mean sync. Its disks now skip the syncs that no power loss needs, and its timeout is unchanged. The failure did not recur, and [DISK-34](DISK-34-canceled-move.md) is another possible cause.
- **`TestOnlyTimedOutCommitsHaveAnUnknownOutcome` saw too few writes** with 150 ms added to the mean sync, because its eight competing writers time out within 500 ms. Its partition is now in memory.
- **`TestCrashAtEveryOperationKeepsWholeWritesAndConfirmedFlushes` hung for good.** In Pebble's in-memory filesystem, `Link`, `ReuseForWrite` and `Lock` take a read lock twice, and deadlock with a concurrent `CrashClone`. Every test that clones the disk of a running Pebble now uses `testutil.CrashableFS` (`TestCrashCloneDoesNotDeadlockWithConcurrentChanges`). The product does not use that filesystem.
- **`TestRandomChangesDuringFaultsLoseAndLeakNoChunk` and `TestImportRenewsUploadsOfEarlierParts` failed** with 200 ms added to the mean sync, which made uploads exceed their shortened timeouts of 300 ms and 5 s. In a test with such a timeout, the disks that lose no power now skip their syncs.
- **`TestLeadershipLeavesSlowNodeAndReturns` timed out** with 200 ms added to the mean sync. A node's latency includes its syncs, so the injected delay then stays below the ratio that moves leadership. The test's storage nodes now skip their syncs.
- **`TestAcceptedRollbackReusesNoPosition` and `TestRecoveryRequestsFencedErasuresAgain` exceeded their two minutes** on the same disk. The deadline of a whole test in internal/keyservice now also includes the measured time of 1,200 syncs. The timeout of each wait is the same.
- **`TestChecksDetectWrongAnswers` and `TestCorrectServerPassesEveryVariation/https` failed in internal/bench** with 32 packages on four cores. The first did not find its wrong answer within a run of one second, and now repeats a run that missed its rate with twice the duration, at most four times. The second exceeded the dial timeout, and now opens at most four connections for its load, with no other variation running.
- **`TestStoreStaysOpenWhenAnExportHasNoSpace` saw no ENOSPC.** By the code, the export of an empty partition removes the link to `/dev/full` and writes nothing. Four users leave a given partition of two empty in one run of 16. The test now has 16 users.
- **`TestClientRefusesGroupBehindSeenPosition` got an answer** with 150 ms added to the mean sync. Its empty group repeated background proposals every 20 ms, which raises its index towards the one that the client had seen. The test now uses the default interval.
- **`TestChangesOfDefaultsAreRefusedBeforeAnUnsweptGenerationIsDropped`** shared one timeout among over 60 changes. A second reader noticed that, and each change now has its own.
- **`TestEmptyReplicasAreNoSurvivorsAfterKeyServiceRecovery` got "the key archive has a gap".** The product was at fault: the leader wrote a segment to a mirror that had just been emptied, and was killed before the repository had it ([mirrors](key-archive-mirrors.md#segments-without-a-base)). The cause is inferred from the test's steps and reproduced in virtual time.
- **`TestRestoreOfAListRepairsOnlyItsUsers` counted 9 of 12 repaired versions.** A count was too low in 1 of 36 further runs, in which every object was then readable. Leadership had moved during repair tasks. Their commits returned errors, some took effect, and the next attempts found those versions intact. The first fix passed a failed attempt's count to the next, and still counted 192 of 200 after a power loss. The ID of a repair's upload now begins with a hash of the job and the blob, so each attempt counts from the records (`TestRestoreCountsTheRepairsBeforeAFailure`). Wrong guess: a cache had hidden the damage.
- **A node vanished without a log line, twice:** a gateway in `TestEachRowOfTheRecoveryTable`, and a key node in a test of test/blobs, which may also have hung. The cause is unknown. Many testers' scripts ran
  on that machine, which reuses its 32,768 process IDs quickly, so one may have signalled an old ID. The scripts of test/knownissues now signal only their own children.

Second readers found three tests that checked less than before. `TestNearlyFullNodeIsNamedAndNotReliedOn` accepted a wrong reason for a refusal until its timeout. It now fails at once on any answer that lag or a missed probe cannot explain. It still retries a missing reason and any refusal for lack of a majority. The model's `migrateUser` accepted any refusal after a partition was lost, and now only the one about earlier replicas. The `https` variation in internal/bench uses at most four connections.

Two other failures were bugs: [KEY-35](KEY-35-destruction-forgotten-at-restart.md) and [LOAD-13](LOAD-13-lost-timeout-response.md).

## A crash of the race detector

`TestDelayedZoneBlamesNoOtherZone` once ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`. The first answer was to repeat a scenario that ends so, without a search for the cause.
The same crash then failed CI in `internal/replication/peerhealth`, which is no scenario.

The cause is in Go 1.26 (`unlockAndRun` in runtime/time.go; the same symptom is Go's issue 78156). All timers of a `synctest` bubble run in one context of the detector, and a goroutine that
finds its timer expired runs it on its own thread. Two threads then use that context at once. Eight goroutines that each wait 20,000 times for `time.After(0)` crashed in 10 of 10 runs with
`GOMAXPROCS=2`, and in none of 10 with 1. Only five of the ten crashes printed `CHECK failed`, so repeating on that message would have missed half of them.

| Option | Result |
|---|---|
| Avoid expired timers | Any `select` on a timer can find it expired, also in libraries. |
| Patch the runtime with `-overlay` | Not tried. It breaks with each Go release, and `go test -race` by hand would lack it. |
| `GOMAXPROCS=1` for each such test binary | It would also serialize the real-time tests of those packages, and give a simulated gateway one event loop. |
| **One thread while a bubble exists, under the detector only** | Chosen (`virtualtime.RunInProcess`). `cpus.GetCount` keeps the sizes of pools. One scenario took 14.4 s instead of 15.0 s. |

The detector checks the order that synchronization establishes, so it needs no second thread. Every test also runs without it, on several threads. The linter refuses `synctest.Test`.
The repetition is [deleted](K72-retry-after-detector-crash.md).

## Three failures found by repetition

- **`TestLargeWritesOfOneUserCauseNoRefusalOfOthers` refused other users,** in 2 of 100 runs on 32 threads and in about 16% of 360 under the detector on one. The product was at fault. A trial of the window admits
  nothing until the active requests have completed, here for 110 ms, and the other users' requests exceeded their wait of 80 ms meanwhile. The first fix extended that timeout, and left 5 failures in 2,500
  runs, because the length of the queue has a limit too. A trial during a flood now lifts both limits for the other users, unless their own queue is long. None of 4,800 runs failed.
- **`TestExportSavesOnlyTheReturnedObjectsThatHaveNoOrder` failed once,** and its output was lost. It passed 49 runs under load, but failed in 8 of 8 with a returning replica paused two or more writes before
  the end. Such a replica rightly exports its older versions too, so the test was wrong to assume that a follower is current. It now stops the third node before its last write. Some 25 other tests
  bring back only some replicas, so their shared step first waits until the logs are idle. That is a heuristic, because no metric shows a follower's index.
- **`TestRecoveredPartitionServesOnlyOnceTheKeyArchiveHasIt` could not recover the key service,** in 1 of 3 runs at a load average of 300. Its outage of the repository had made the mirrors required, as designed,
  and it stops their nodes. It now recovers with `--storage-lost`, so still from the repository alone, and passed 31 runs, 6 of them with the mirrors required.

These found nothing: 3 runs of all 148 simulation tests, 60 of the other in-process tests in virtual time under the detector (without peerhealth), and 10 to 30 of each of 197 short test binaries.

## False verdicts in the simulation

The seed of a scenario fixes neither the order of goroutines nor the lost packets and pauses, and peer health decides from a few samples.

| Test | Rate | Cause | State |
|---|---|---|---|
| `TestDelayedZoneBlamesNoOtherZone` blamed a healthy gateway | 1 in about 170 | With two of four nodes delayed, five of the latest nine answers can be late, so their median is. | Fixed, first by a median of whole rounds, and then as in the next row. `TestDelayOfHalfOfTheNodesIsNotTheGateways` failed 20 of 20 runs before. |
| The same test had a p99 of 300 ms | 1 in about 200 | When the interval between rounds grows, two of five key nodes can have most of the latest nine answers. Healthy gateways then reported the delay too, which restarted the comparison. | Fixed: most nodes must also have reached that median. Among monitors alone, 28 of 329 onsets took over 2 s and 52 blamed a storage node; afterwards none of 1,977 took 1.7 s or blamed one. |
| `TestSaturatedHostsBlameNoNodeButADelayedOne` blamed a key node | 4 in 954 onsets | Saturation is recognized after 8 rounds, and a node can be slow after 4. | Fixed. Treating jitter in 2 of the last 8 rounds as saturation gave 0 in 960. |
| `TestLossyGatewayIsRemoved` blamed the gateway's peer | 3 in 249 | Probably, the first losses silence one connection before another of that role has stalled. An estimate of 1 in 1,506 came from onsets without load. | Fixed: stalls of an eighth of a gateway's links, of either role, postpone its complaints. 0 in 234. |
| In the same test, the gateway returned too early | 3 in 249 | An unready gateway sends no bursts, so its stall count stays near the threshold of five. | Fixed: three stalls keep it unready. 0 in 234. |
| The same test had a p99 of 421 ms | 1 in 249 | The random losses took 2.1 s to make the gateway unready. | Open. It did not recur in those 234 runs, but nothing was changed for it. |
| `TestLossyStorageNodeHandsOver` had a p99 of 320 to 530 ms | 6 in 220 | In three runs, the verdict ended during the fault and was repeated. In the others it came after 1.2 to 1.9 s, and the handover was probably delayed by the same losses. | Open. No fix was tried. A longer verdict would also delay the recovery that the handover backoff depends on. |
| `TestDelayedZoneBlamesNoOtherZone` again had a p99 of 300 ms | 1 in 170, after the fix above | The gateway was removed in time. Another gateway's requests to one partition still took a retry of 300 ms, probably at the former leader. | Open |

## Failures in the last runs of CI

- **`TestRollingUpgradeDuringARepositoryOutageKeepsSignUps` could not create a user,** in 12 of 26 runs. It omitted `safe-to-stop`, and restarted all three key nodes within the 500 ms between two reports.
  If the first was elected again, no member had told it that its history was current, so the restart equaled a cold start. The documented approval needs those reports. With it, 68 of 68 runs passed.
- **`TestSmallRequestsWaitForStorageWithoutGoroutines` never saw 20 waiting requests,** once. Only 19 failed, so a storage node had probably answered one before SIGSTOP took effect. The test now waits for the stop, and passed 229 runs.
- **`TestRestoreOfRecordsThatShareAnUpload` found no MinIO,** once. Its output was discarded; the guess is that another socket took its ephemeral port. The harness now logs an early exit, and tries up to three ports.
- **`TestRevertingAFixFailsTheSimulation`** named code that the handover backoff had replaced. Its scenario fails without the backoff too.
- **`TestMirrorsRevealAnOldCopyOfTheRepository` repeated its drill for 18 minutes** under the race detector. It had copied the repository before that had the command which names the mirrors, so the drill knew none to compare.
  That happened in 1 of 72 repetitions. The cluster's setup now waits for the repository, and 223 of 223 passed. Its assertions are unchanged.
- **Open: `TestTwiceTheCapacityOfDisksIsServedAtLowLatency` had a p99 of 253 ms,** against its limit of 250. It failed 5 of 143 repetitions, and 3 of 98 with the admission queue of 36198394, so the later changes did not cause it.
  The usual p99 is 120 ms, and one run in twelve has 200 to 305. The cause was not traced, and neither the test nor the product was changed.

The last four full runs took 18, 22 (ended by hand), 15 and 12.5 minutes, and had 3, 2, 0 and 1 failures. Only the last had the machine to itself.

## Margins that were measured

`TestOnlyTheFaultyNodeIsBlamed/small/delayed_gateway` allows 2 s. In 4,000 runs the verdict came after 1.2 to 1.6 s in 3,973, and before 1.9 s in the other 27. In 600 earlier runs the latest came after 1.9 s.
None failed, so the test and the product are unchanged.

## After 0.6.0

The open failures above have their causes in [K67](K67-wait-in-an-overload.md), [K68](K68-handover-under-packet-loss.md) and [K69](K69-request-at-a-former-leader.md).

- **`TestWriteDuringSyncIsKept` never saw MinIO create its bucket.** An earlier attempt had created it, and every later one got `BucketAlreadyOwnedByYou`. The harness now accepts that answer.
- **`TestTraceTellsTheSlowDiskOfALeaderFromSlowLinks` saw retries,** in 12 of 150 runs. The product was at fault: a feed's wait that ended during a scan looked like a timeout of the leader, so the gateway sent its next requests to a follower. The end of a wait is now a cancellation. None of 200 runs failed.
- **`TestUsersAreServedDuringRestoreDespiteFailures` left a user with 503.** A slow controller leader handed over during the restore. Its successor read the manifest once, while the repository was unmounted, and ended the job with "nothing was restored", although tasks wait two minutes for a repository. An inherited restore now waits as long for the manifests of its source and its undo point, as every restore does for that of the backup which filled a partition. Tests: `TestInheritedRestoreOutlastsAnOutageOfTheRepository`, `TestRestoreResumesAfterAFailoverWithoutTheRepository`.
- **`TestReplicasFromBeforeARestoreThatAGapHidesDoNotRun` was refused its recovery,** in 4 of 4 further runs. It empties all mirrors, and then hides the following files behind a gap. Since [KEY-46](KEY-46-recovery-from-lagging-mirrors.md), the seal stores record a change that is acknowledged ahead of the mirrors, and `recover` refuses an earlier copy, so the test was outdated. It now adds `--storage-lost` after exactly that refusal. We did not let `--allow-gap` override the record: it looks like that of sign-ups which only the mirrors have, and two mirrors would recover those. The model test's recovery from an outdated repository gets the same refusal if mirrors are slow, which frozen storage nodes showed. It then recovers from the mirrors' directories, and makes the same comparisons.
- **`TestNodesWithDisksNeedNoValidToken` found its recovery "outdated".** All nodes were killed when a mirror had a base one command ahead of the repository, probably the `RecordMirrors` that follows a key node's rejoin. By reading, release 0.6.0 has this race too; the fixes since then sent that command to the repository and the mirrors at the same time. A mirror's base, and a segment after a `RecordMirrors`, now wait for a working repository; the comparison after a recovery is unchanged. Other segments can still be ahead, and one with a `SaveControllerState` is a conflict, because that command can hold an acknowledged change. Test: `TestMirrorMaintenanceDoesNotMakeAWorkingRepositoryLookOutdated`.
- **`TestConcurrentWritersLeaveTheReserve` found no space,** once. The cause is inferred: a process that a parallel test had forked still held deleted temporary files. Nodes do not fork. The test now runs before the parallel ones, with the same workload and checks.
- **`TestTraceShowsASlowDiskAsTheSyncStage` saw 120.02 ms in `raft` and 120 in `sync`,** in 1 of 60 runs. The test was wrong: all disks take 120 ms, so a follower whose previous sync has just begun answers one sync and one round trip after the leader's sync. The test now deducts the simulated round trip, 0.4 ms, from `raft`.
- **`TestLateDeleteBucketUndoesNoCancellation` got a 503,** once. The product was at fault: [OBJECT-110](OBJECT-110-lagging-date-header.md).
- **`TestFloodOfOneUserCausesNoRefusalOfOthers` refused a few writes of the other users,** in 7 of 320 runs, and in 3 of 160 without the change of the shares for K67. The window of a lightly loaded partition shrinks to a cost of 4 behind the latency that the flood causes on the shared disks. A lower bound of twice `minActiveCost` on the window still failed once in 300 runs, and failed `TestOverloadAfterAHighLatencyIsControlled` and `TestStallsThatCanBeWorkedOffRefuseNothing`, so it was withdrawn. The fix is that of [K56](K56-K62-K64-admission.md). Its first version failed 1 of 79 runs, probably because a pause outlasted the others' wait of 80 ms in the flooded queue. With a longer wait, none of 186 failed. The test is unchanged. With seeds other than CI's, 12 and 16, it or its neighbor fails before and after the fix, [because of a large photo](log-stalls.md#the-overload-scenarios-with-seeds-12-and-16).
- **`TestRetiredStoresResumeOnceTheirFilesAreComplete/empty_segment` left every partition unavailable,** once in CI and once in about 15 repetitions under load. The product was at fault, and lost data: if the clock ticked between the opening of an unfinished copy of a store and its refusal, retention found no group in the empty segment and retired it. The completed segment was then never replayed. A host now retires nothing before it has started a group or written a batch, unless it has found damage. An idle node without replicas thus keeps its few segments. Test: `TestUnusedHostRetiresNoSegment`.
