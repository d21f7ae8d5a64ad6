# RESTORE-16: the documented recovery forfeited the writes on returning disks

**Found by** an independent tester of storage, who followed the recovery table.

**Causes.**

1. After `node remove --force`, the node's intact data directory was refused under its own name and under any other.
2. Disks that returned together made the partitions lost again. After a restore of a backup made in between, the returned replicas preceded that backup's incarnation,
   so the merge could not tell a missing object from a deleted one, and exited with 1.

**Fix.**

1. A storage node asks the controller whether the owner of a foreign data directory was removed. If so it disables and retires the stores, which then become returned replicas like any other retired store.
2. While replicas are missing, a backup's index has an ancestry: the partition's fill, and a digest of each object changed since. A fill stores the digests as tombstones.
   The merge orders a returned copy against the ancestor's source, and leaves it if it has such a tombstone.

**Tests.** `TestDataDirectoryOfARemovedNodeReturnsUnderANewName`, `TestDisksThatReturnTogetherAreMergedWithALaterBackup`.

**Cost.** A storage node refuses another storage node's directory only once it has reached the key nodes. While replicas are missing, a backup reads the partition's index once more.

**Busy partitions.** An ancestry holds at most 65,536 changes for each step of a copy. Beyond that it now omits the writes that never expire, since the backup holds those
(`TestAncestryOfABusyPartitionKeepsItsDeletions`). The merge then recovers the objects that the partition lacks (`TestAncestryWithoutWritesOrdersOnlyMissingObjects`). For the others,
beyond that many deletions and expiring writes, and with backups of 0.4.0, nothing proves the order: both copies are kept, and the commands exit with 1.
