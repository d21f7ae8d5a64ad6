# RESTORE-93: the backup after `partition recover` dropped the intact copy of a damaged record

**Found by** an independent tester of the operator's tools.

**Symptom.** A note that was damaged on every replica was stored as lost, although the previous backup had it.

**Cause.** Revisions compare only within a lineage, so the backup did not look. It also never looked in the restore points.

**Fix.** In another lineage, and in the newest restore point, it takes a copy with the same key, revision, stamps and modification time.

**Test.** `TestBackupTakesADamagedRecordFromAnotherLineageOrARestorePoint`.

**Cost.** A record from before cluster version 5 has no term in its stamp, and is still stored as lost then.
