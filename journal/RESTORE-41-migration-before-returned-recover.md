# RESTORE-41: `migrate --sync` after a restore superseded the app's returned write

- **Found by** an independent tester of clients. The backup preceded the app's switch. After the loss and the restore, `--sync` ran again, and `returned recover` kept the source's older note. A tester of the migration fixes found that a run which copied nothing also kept `recover` from ending the migration, since each run changes the config.
- **Cause:** only the lost replicas recorded the end of the migration, and the merge counts a migration's commit as a client's later change.
- **Fix:** gateways refuse a migration's start and writes while the user's partition has returned replicas, or may still get some.
- **Test:** `TestMigrationAfterARestoreSupersedesNoReturnedWrite` in test/backup. The model test's migration step accepts only this refusal, and only after a loss; it then writes with plain requests.
- **Cost:** after a restore of lost partitions or `partition recover`, their users cannot be migrated until `partition returned discard --missing`.
- **Rejected:** marking a migration's commits as internal. A returned write of an earlier `--sync` would then replace that of a later one.
