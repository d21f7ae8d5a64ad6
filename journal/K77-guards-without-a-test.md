# K77: some guards had no test that failed without them

**Found by** a review of the project's records. None of the three guards was faulty.

| Guard | Test that fails without it |
|---|---|
| A sweep spares chunks while replicas of an earlier incarnation may return | `TestSweepSparesChunksWhileAReturnedReplicaIsKept` in internal/storage/partition, which existed. It failed with the guard removed. |
| A volume syncs its direct appends | `TestPowerLossOfAllMachinesLosesNoAcknowledgedWrite` in test/simulation. The mutation was already in test/mutation/testdata/fixes.txt, and was not run again. |
| A restarted replica accepts no transfer, also after stale heartbeats | `TestStaleHeartbeatDoesNotLetAReplicaThatLostEntriesAcceptATransfer` in internal/replication/multiraft/core, which is new. Without `canAcceptTransfer`, a committed entry is replaced. |

The first and the third are not in the mutation lists, whose builds do not include those packages' tests. They were removed by hand.
