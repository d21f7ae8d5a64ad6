# RESTORE-30: `returned recover` skipped the deletions whose tombstones were purged

**Found by** a review of the code. It was not shown on real processes, where it takes over 100,000 deletions in one partition.

**Cause.** The merge visited only the records and tombstones in the returned replica's file.

**Fix.** The file has the replica's tombstone horizon. If that follows the partition's source, the merge also visits the partition's index, and deletes each object that the replica
lacks and no client has changed. After `partition recover` from a survivor of another term such an object is reported instead, since it may come from an uncommitted entry.

**Test.** `TestPurgedDeletionsOfAReturnedReplicaAreInferred`.

**Cost.** In that case, one scan of the index and 8 bytes of memory for each returned object.

**Limits.** A file of release 0.4.0 has no horizon. In an object that a client has changed since, a version whose tombstone was purged cannot be told from a new one, and stays.
