# KEY-51: in a bucket with versioning, the key archive grew without bound

**Found by** an independent tester of platforms.

**Symptom.** After 8 new bases, MinIO stored 8 times the archive. Nothing was logged.

**Cause.** The leader deleted replaced files without naming their versions, which only adds delete markers.

**Fix.** It lists the versions once and deletes them, as a prune does. A new base also deletes the replaced files that earlier releases have hidden. The archive's flags and probes, and the prune of format 1 backups, had the same mistake.

**Test.** `TestNewBaseOfTheKeyArchiveDeletesTheVersionsOfReplacedFiles` in test/backup.

**Cost.** Two listings of versions for each base, in such buckets only.
