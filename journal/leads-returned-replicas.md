# Leads about returned replicas

Testers noted these from reading the code.

| Lead | Result |
|---|---|
| A restore fixes its start after the verification | [RESTORE-27](RESTORE-27-late-start.md) |
| A gateway frees expired records while replicas are missing | [RESTORE-28](RESTORE-28-reclaimed-chunks.md) |
| `returned recover` ignores a store that was not exported | [RESTORE-29](RESTORE-29-unexported-store.md) |
| It skips deletions whose tombstones were purged | [RESTORE-30](RESTORE-30-purged-deletions.md) |
| A partial backup's older time undoes expirations | Confirmed from the code: all users of a partition got the time of its oldest entry. Each entry now has its own (`TestEachEntryOfAPartialBackupHasItsOwnCopyTime`). |
| `returned recover` brings back versioning without a rule generation | Not found in the code, and not run. A change of versioning starts a generation (`changesExpiry`), and the history is part of the value that the merge copies. |
| `partition recover` does not return | [RESTORE-24](RESTORE-24-slow-partition-recover.md) |
