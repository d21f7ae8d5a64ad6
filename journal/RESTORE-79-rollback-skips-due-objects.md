# RESTORE-79: a rollback skipped objects that were due

**Found by** an independent tester of restores.

**Symptom.** A rollback just after midnight reported no reverted object, and the objects then expired.

**Cause.** The comparison read only changed records, and an expiry changes a record only when it is committed.

**Fix.** Before it opens its view, a rollback lists the objects with a version that is due. It restores those like changed ones, with the grace period of 7 days.

**Test.** `TestRollbackRestoresAnObjectThatHasJustBecomeDue`, `TestComparisonIncludesUnchangedObjectsThatAreDue`.

**Cost.** Each task of a rollback scans the index of its partition once, without values.

**The script** is a race. It showed the fault in 4 of 7 runs at first, and in none of 3 on the machine of this fix, so the simulation is the evidence.
