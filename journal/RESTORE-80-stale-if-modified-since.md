# RESTORE-80: `If-Modified-Since` got 304 after a rollback

**Found by** an independent tester of restores.

**Symptom.** A client that had cached the reverted content kept it.

**Cause.** A restored version keeps its date, which precedes that of the version that it replaces. The same held for `--overwrite`, for an object that was overwritten and then deleted, and for writes that were lost with their partition.

**Fix.** Every import adds the dates from the copy of its source until now to `EarlierDates` of a current version. The version's own date still gets 304.

**Test.** `TestRestoredVersionIsModifiedSinceTheDateOfTheOneThatItReplaces`.

**Cost.** A few bytes for each restored object. `If-Unmodified-Since` with a date between the backup and the restore fails, unless it is the version's own.
