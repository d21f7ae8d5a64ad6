# RESTORE-43: the end of a migration counts as a change of settings in `returned recover`

- **Found by** an independent tester of clients. A migrated user's first write followed the restore. `recover` left the returned versioning setting and exited with 1. A repeated run of `migrate` had the same effect, and so had a first write on both sides.
- **Cause:** the migration's state and run were encrypted in one value with the settings, and the merge has no key.
- **Fix:** the end and the run are stored in the clear, beside the settings' ciphertext, and a commit that changes only them keeps that ciphertext. The merge compares the settings alone, and combines the rest: a migration has ended if it has on either side, and two different runs may both no longer write. It is still one value with one revision, so every write of a migration stays conditional on it.
  Such a commit names the revision that it replaces, which shows that the settings are unchanged since the restore. That counts only with a tombstone from the same commit, because a restore can copy the value from another log.
- **Test:** `TestMigrationProgressConflictsWithNoReturnedSettings` in test/backup; without the fix `recover` leaves the settings of all four users. It also checks that a later `--sync` undoes no write. The format has tests in internal/api/export.
- **Cost:** a few bytes in the config of a migrated user, in a format of cluster version 4. Storage nodes see that a user was migrated. Release 0.4.0 stored no such state.
- **Still a change of settings:** a run that sets or changes the bucket's tag, as a user's first one does. Clients can read that tag.
- **Rejected:** letting the returned config replace one in which only the migration has ended. The returned one may still permit the migration, so a later `--sync` would undo the app's writes.
