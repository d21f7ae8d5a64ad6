# Leads about backups

Testers noted these from reading the code. Those about [returned replicas and partial backups](leads-returned-replicas.md) have their own file.

| Lead | Result |
|---|---|
| A write that gets status 200 with an error body counts as stored | Fixed earlier; `TestStatus200WithUnexpectedBodyIsRetried` shows the retry. Reads had the same flaw: [RESTORE-31](RESTORE-31-error-page-as-damage.md). |
| A late write replaces a newer manifest | [RESTORE-33](RESTORE-33-late-manifest.md) |
| An index rolls back after `restore --discard-minority` | Not run with processes. Since [RESTORE-15](RESTORE-15-reused-log-indexes.md) a replica whose index has another incarnation does not start (`TestMemberOfAnotherIncarnationDoesNotStart`). |
| A full S3 repository was never tested | An independent tester answered every write with 507. The backup failed and `status` gave the reason. Listing, verification, prune, restores and `key-service recover` worked, and no object differed. |
| `restore --lost-only` and `damage list` exit with 0 over a damaged chunk that nothing has read | True by design, and unchanged. Both ask the volumes' indexes. Only reading every chunk can find such damage, which is what the scrub does. |
| Power loss during a restore was never tested | Not run |
| `TestBackupsDuringFaults` passed with a restore that wrote nothing | It now deletes every storage disk before the restore. |
