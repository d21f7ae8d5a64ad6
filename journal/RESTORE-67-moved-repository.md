# RESTORE-67: restore points lacked photos after a move of the repository

**Found by** an independent tester of restores. A review of the causes found the wrong verdict.

**Symptom.** After the documented move, `status` was healthy, but the restore points named blob files that only the former location had. The verdict also stayed healthy when the new location failed.

**Cause.** The archiver continued the newest restore point of the copy unchecked, and the nodes remembered blobs whatever the location. The verdict ignored the continuous backup until a backup had succeeded.

**Fix.** A restore point records its location. At another location, or after the last restore point has vanished, all chains are closed, and each gets a rebase that checks the blob files which it reuses (see [the new mechanism](restore-point-completeness.md)). `status` claims no recovery point until then. A backup with a listing starts at once. The verdict always considers the continuous backup.

**Test.** `TestRecoveryPointHoldsAfterAMoveToAnIncompleteCopy`, with and without a failover.

**Cost.** One backup and one rebase after each move. A cluster that was moved under 0.6.0 restarts its chains once after the upgrade.
