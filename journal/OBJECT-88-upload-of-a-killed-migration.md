# OBJECT-88: a killed migration could not be repeated under a quota

**Found by** an independent tester of clients.

**Symptom.** The parts that a killed run had uploaded counted against the quota, so the next run got 403. Aborting that upload by hand ended the migration for good.

**Cause.** No run aborted the uploads of an earlier one.

**Fix.** Before a multipart copy, a run aborts the object's uploads, as a write that replaces. The gateway refuses that for a user who had objects before the first run, whose upload may be the app's.

**Test.** `TestRepeatedRunAbortsTheUploadOfAKilledOne`.

**Cost.** One listing for each multipart object.

**Limit.** For such a user, or an object that the source has deleted since, the upload stays until it expires.
