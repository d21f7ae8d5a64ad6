# RESTORE-40: a split with a reused partition ID deleted its child on all replicas

- **Found by** an independent tester of the operator's tools. All storage data was lost, `key-service recover` ran before the restore, and a later split made half of a partition's users unreadable for good.
- **Cause:** a rebuilt controller continued from the highest ID that a node reported, plus 1,025, and so could repeat the ID of a lost partition. The emptied nodes had a removed log of that partition. To a node that means that the child has moved away, so each deleted the child's data.
- **Fix:** from cluster version 4, each incarnation of the key service has its own million IDs for new partitions. The key archive already stores the incarnation.
- **Test:** `TestPartitionIDOfALostChildIsNotReused` in test/backup.
- **Cost:** partitions that are created after a recovery have IDs from 1,000,000 upward.
