# RESTORE-57: an uncommitted deletion in a deposed leader blocked the recovery of the object

- **Found by** an independent tester of the fix of RESTORE-48, which had caused it. A DELETE reached only the leader's log. After a restore that disk returned first. When the other two returned, `recover` left 8 of 24 acknowledged objects and exited with 1, however often it ran.
- **Cause:** the export of a returned replica applies its whole log, and `recordDeletions` stored the tombstone without a term. It then outranked every copy with a lower revision. A write whose revision equalled the stored one would even have been skipped with exit code 0.
- **Fix:** the newest replica of a majority has every committed entry, so it overrides such a tombstone. The tombstone now gets the last revision of the preceding entry, which distinguishes it from a merged deletion.
- **Test:** `TestStoredTombstoneOfADeposedLeaderYieldsToAMajority`. The tester's script recovers all 24 objects.
- **Cost:** none measured. A tombstone from a later incarnation than the partition's source still has no order, so after two replacements `recover` keeps both copies and exits with 1, as the manual says.
- **Rejected:** storing only the tombstones of a majority. A single discarded replica would then protect no deletion.

[Stamps](stamps.md) have since replaced this mechanism and its package tests. The test is now `TestUncommittedDeletionsOfADeposedLeaderYieldToAMajority`.
