# RESTORE-17: `returned recover` left large objects, and everything after 100,000 deletions

**Found by** an independent tester of storage, from limits that the manual stated.

**Causes.** The merge used one commit of at most 8 MiB for each object. And it needs the tombstones since the restore, of which the partition purged the older half.

**Fix.** The merge [stages](RESTORE-6-interrupted-overwrite.md) what does not fit. A partition purges no tombstone until `discard --missing`.

**Tests.** `TestOnlyAClientsChangeOfAVersionHidesAReturnedOne`, `TestTombstonesAreKeptWhileReplicasAreMissing`.

**Cost.** Until `discard --missing` the index keeps one entry for each deleted key. Tombstones that 0.4.0 has purged stay unknown.
