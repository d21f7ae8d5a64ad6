# RESTORE-95: a restore succeeded although a version that a hold keeps stayed damaged

**Found by** an independent tester of the release's last fixes.

**Symptom.** A held user's overwritten note was damaged on every replica. A restore from a backup that had it exited with 0, and `hold export` still could not save the note.

**Cause.** The repair phase treated every retained record as intact, and checked only its chunks.

**Fix.** Partial. A damaged retained record now counts as unrepaired, so the restore exits with 1 and says why. Its chunks are still repaired.

**Still open.** The record is not replaced. That needs a commit that is conditional on a retained record's revision, because a relocation of its blobs or a release of the hold can run meanwhile. It also needs a lookup under the original key, for a backup from before the overwrite.

**Wrong guess.** We expected the repair of a held user's current record to leave no damage. The hold retains the damaged record that the repair replaces, so a second restore now exits with 1 although the object is readable.

**Test.** `TestRestoreFailsIfARetainedVersionStaysDamaged`. `TestKnownIssueRestoreDoesNotRepairARetainedRecord` and `TestKnownIssueRepairUnderAHoldRetainsTheDamagedRecord` are expected to fail.

**Cost.** Not measured. The repair phase already read these records.
