# RESTORE-15: a restored log reused the indexes of the lost one

- **Found by** an independent tester of restores. A gateway's cached bucket settings matched a new revision and destroyed versions. After `key-service recover`, a replica from before a restore was spliced with the new log.
- **Cause:** a re-created group started at index 1, and a rebuilt controller made any stored replica a learner of the group that it adopted.
- **Fix:** the controller gives a re-created partition an origin index of 65,536 times the Unix time, and at least 2^32 above its previous origin. A leader's report lists its members, and a rebuilt controller releases every other replica, so its node keeps it as a returned one. That part also protects partitions that 0.4.0 restored.
- **Rejected:** the incarnation as a prefix of the index, which does not fit in a cached revision; and a counter in the controller, which `key-service recover` loses. The clock only has to give a range that was not used before.
- **Tests:** `TestRebuildReleasesReplicaOfEarlierIncarnation` and `TestOriginIndexGrowsAlthoughTheClockWentBack` in internal/controller/topology; `TestLostIndexOfRestoredPartitionIsCorruption` in internal/storage/partition.
- **Cost:** two new fields in the controller's log, used from cluster version 4. A restored partition's revisions take 9 bytes as varints.
