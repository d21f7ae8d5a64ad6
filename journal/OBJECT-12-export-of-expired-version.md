# OBJECT-12: `hold export` mishandled expired versions

**Found by** an independent tester of expiry.

**Symptom.** The export of a suspended user failed on a version that had expired earlier, and reading it panicked. An export during a sweep left a version that was listed but unreadable.

**Cause.** The export ignored that a record had lost its value. It also dropped values without storing the times that it had evaluated, and those of a record without a value are never evaluated again.

**Fix.** Such a record is neither listed nor read. The commit that drops a value stores its times first, and fails if the bucket's configuration has changed.

**Test.** `testSuspendedExportOmitsExpiredVersion` in test/gateway. The second case needs a sweep that has not arrived, and was checked only with the tester's script.

**Cost.** None.
