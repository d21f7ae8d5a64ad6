# RESTORE-94: a rollback left a damaged record unreadable

**Found by** an independent tester of the operator's tools.

**Symptom.** A note was damaged on every replica. A rollback to a backup that had it exited with 0, and the note stayed unreadable.

**Cause.** A rollback compares only the records that have changed, and its repair phase looked only at chunks.

**Fix.** The repair phase of every restore now also reads the records, and replaces a damaged one with the backup's copy of the same write. That came with the repair of records that had lost their blobs, and needed no further change. An S3 request that meets a damaged record now gets 503 instead of 500, as for a damaged chunk.

**Test.** `TestRollbackReplacesAnUnchangedRecordThatIsDamaged`.

**Cost.** None.
