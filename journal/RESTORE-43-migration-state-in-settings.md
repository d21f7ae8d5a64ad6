# RESTORE-43: the end of a migration counts as a change of settings in `returned recover` (open)

- **Found by** an independent tester of clients. A migrated user's first write followed the restore. `recover` left the returned versioning setting and exited with 1.
- **Cause:** the migration's state and run are encrypted in one value with the settings, and the merge has no key.
- **Test:** its case in test/knownissues.

## What remains
No fix is implemented. The conflict is reported, and `discard` refuses to lose the returned settings.

Letting the returned config replace one in which only the migration has ended was rejected. The returned one may still permit the migration, so a later `--sync` would undo the app's writes. A fix has to store the state outside the config, and make each write of a migration conditional on it there.
