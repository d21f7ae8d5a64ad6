# OBJECT-23: `migrate --check` skipped a suspended user who had deleted everything

- **Found by** an independent tester of clients and connectors.
- **Cause:** the command finds emptied users with ListBuckets, which omits suspended ones.
- **Fix:** a migration's ListBuckets includes them, and the run reports each as a user whom it cannot compare.
- **Test:** `TestCheckReportsASuspendedUserWithoutSourceObjects` in test/migration.
- **Cost:** `--sync` and `--check` without `--file` exit with 1 while any user is suspended.
