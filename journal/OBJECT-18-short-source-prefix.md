# OBJECT-18: a migration with too short a prefix passed its check

- **Found by** an independent tester of clients and connectors. With `--file`, the copy, `--sync` and `--check` all exited with 0 and copied nothing.
- **Cause:** the guard asked only whether the source had any key below the prefix.
- **Fix:** a run fails unless one of its users has objects in the source, or had some in an earlier run.
- **Test:** `TestListWithoutAnySourceObjectFails` in test/migration.
- **Cost:** a list of only empty users exits with 1, although it creates them.
