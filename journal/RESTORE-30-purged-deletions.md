# RESTORE-30: `returned recover` skipped the deletions whose tombstones were purged

**Found by** a review of the code. It was not shown on real processes, where it takes over 100,000 deletions in one partition.

**Cause.** The merge visited only the records and tombstones in the returned replica's file.

**Fix.** The file has the replica's tombstone horizon. If that follows the partition's source, the merge also visits the partition's index, and deletes each object that the replica
lacks and no client has changed. After `partition recover` from a survivor of another term such an object is reported instead, since it may come from an uncommitted entry.

A first version still exited with 0 for a file of release 0.4.0, which has no horizon, and for a single deleted version or an object that a client had changed since. Those cannot be proved
to be deletions, so `recover` keeps both copies and exits with 1. It reports each version of which the replica has neither a record nor a tombstone, unless its sequence exceeds all
that the restore has read. The restore records that limit in its report.

**Tests.** `TestPurgedDeletionsOfAReturnedReplicaAreInferred` and `TestVersionWhoseDeletionMayBePurgedIsReported`; against false reports, `TestVersionsWrittenAfterARestoreAreNotReportedAfterASplit`.

**Cost.** After a purge or a split, and for a file of release 0.4.0: one scan of the index, a read of each changed object, and 16 bytes of memory for each returned object and 8 for each record.
No limit is known after `partition recover`, or if the backup is inexact or has versions from before cluster version 4. New versions are then reported too, although all is merged.

**Missed at first.** The versions of a file of release 0.4.0 were checked only if it had a tombstone from after the backup, since a purge keeps the newer half. But a split, an erasure or new writes
can remove that half. They are now always checked, and `TestVersionWhoseDeletionMayBePurgedIsReported` runs each case without a horizon too.

So with such a file, a write to a versioned bucket after the restore can make `recover` exit with 1 although all is merged. That release's fixture has one, and its test now expects the report.
The version that became noncurrent cannot be matched with the returned one, whose ID is encrypted: the records would look the same if it were an older version that the replica has deleted.

[Stamps](stamps.md) have since replaced this mechanism and its package tests.
