# RESTORE-52: `returned recover` reopened a migration

- **Found by** an independent tester of the migration fixes. The backup preceded a user's first `migrate`, and the app wrote after the restore. After `recover` and `discard --missing`, `migrate --sync` replaced one of the app's objects and deleted another. Every command exited with 0.
- **Cause:** the restored user had no migration, so the app's write recorded no end. The merge then installed the returned settings, with the migration open.
- **Fix:** after it has stored settings that come with a run, the merge looks for a client's change between the restore and that commit, and ends the migration if there is one. Gateways end it for any later write. An interrupted merge repeats the check, and `discard` refuses until then.
- **Test:** `TestWriteAfterARestoreEndsAReturnedMigration` in test/backup. It also checks that the migration of a user without such a write continues.
- **Cost:** one read of the index entries of each such user. After two replacements of a partition, a merged object can count as a client's change, which ends the migration needlessly.
- **Open:** the merge cannot decrypt the settings, so it misses a migration whose run an earlier merge has cleared, if a second loss is restored from a backup that also precedes the migration. [A later decision](permission-and-incarnations.md) closes that, and replaces the check.
- **Rejected:** a check before the commit, which misses a concurrent write. Ending the migration without a run, which would refuse the first `migrate` of every user whose settings were recovered.
