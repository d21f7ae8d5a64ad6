# RESTORE-24: `partition recover` was slow for many partitions

- **Found by** an independent tester of storage: 64 nearly empty partitions took over 90 s.
- **Cause:** a snapshot is read from the flushed index, and must include the entry that adds its recipient. The first attempt therefore failed and requested a flush, which the engine
  ignores within 5 s of the last one. The retries backed off meanwhile. Every repair and move had the same wait.
- **Fix:** the transfer flushes the index itself if that lacks the last membership change.
- **Test:** `TestSnapshotForANewReplicaDoesNotWaitForTheFlushInterval`. On a busy machine, 80 partitions took 39 s. Before, 38 of them were left after 90 s.
- **Cost:** at most one more flush for each membership change. Recoveries still obey `max_moves_per_node`, which protects the nodes when partitions are large.
