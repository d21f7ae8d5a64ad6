# RESTORE-70: restore points omitted a photo long after its outage

**Found by** an independent tester of restores.

**Symptom.** After a blob outage of 20 rounds, `status` showed a current recovery point, but no later round copied the photo.

**Cause.** The delta stored the record as lost and forgot it, and the recovery point ignored lost records.

**Fix.** Each round retries such records. An unavailable one holds back the recovery point. One without an intact replica makes the verdict degraded, and is counted in `lost_objects`. An intact chain no longer moves to a partial backup, and a chain on one gets a rebase once the chunks are available. A rollup retries what the part before it lacks, because it drops the delta that may have copied that. See [the new mechanism](restore-point-completeness.md).

**Test.** `TestRecordOfAnUnavailableChunkIsCopiedAfterTheOutage` and `TestRestorePointHasEveryWriteThatItsCompletenessClaims`.

**Cost.** Each round scans an affected user's changes since the oldest lost record.
