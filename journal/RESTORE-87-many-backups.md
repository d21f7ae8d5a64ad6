# RESTORE-87: with many backups, restore points never resumed and `restore latest` timed out

**Found by** an independent tester of capacity.

**Symptom.** With 210 backups at 400 ms, no round ended after a failover, while `status` was healthy at first. With 105 at 200 ms, `backup list` and `restore latest` always failed.

**Cause.** Both read every manifest in series.

**Fix.** The archiver reads only the newest usable manifest, and all other callers read 32 at a time. `status` reports a round that is overdue.

**Test.** `TestManyBackupsAreNotReadInSeries`.

**Cost.** None. The restore points are still listed in pages of 1,000.
