# RESTORE-71: a rollback changed what its undo point could not bring back

**Found by** an independent tester of restores.

**Symptom.** A rollback deleted a photo during a blob outage, or after a partial backup, and exited with 0. Its undo left the photo absent. The undo also left a note within a lost span.

**Cause.** The rollback only asked whether the undo point's files were intact. That point could lack the object, and a rollback leaves whatever its source marks as incomplete.

**Fix.** The undo point must have every write by [the definition of completeness](restore-point-completeness.md). If only single users still lag after two minutes, the rollback proceeds without them. `OmitIrreversible` skips each user for whom the undo would leave a replaced object: one with outdated copies, one within a lost span, one that an incomplete user lacks, and one with intact versions below a lost current one. The command then exits with 1.

An independent tester of this fix found that a round without copyable changes returned the earlier restore point, whose manifest does not record the lag. A resumed rollback, or the undo, then deleted a photo. The overdue round now writes a new one (`TestUndoPointThatLagsIsStoredAsPartial`).

**Test.** `TestRollbackOmitsExactlyTheUsersWhomItsUndoPointCannotBringBack`.

**Cost.** During a blob outage a rollback waits two minutes. A user with a lost span or object may need `damage delete` or a plain restore first.

**Not taken.** The tester suggested restoring the records that a source has within a lost span. That would replace an object whose older versions the source lacks, and the undo still could not remove what the rollback had added there.

The script for lost spans showed the fault in 2 of 4 runs at first, and in none of 3 on the machine of this fix. The rollback now leaves that user in 3 of 3.
