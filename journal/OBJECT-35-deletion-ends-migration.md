# OBJECT-35: full disks refused the first deletion of a migrated user

- **Found by** an independent tester of clients. It is a regression of [OBJECT-9](OBJECT-9-migrate-after-cutover.md).
- **Cause:** the first write commits the end of the migration. That commit was not marked as a deletion, so it was refused with the other writes of its batch.
- **Fix:** it is marked. It does not make the config larger.
- **Test:** `TestFullDisksAcceptTheDeletionThatEndsAMigration` in test/faults.
- **Cost:** none.
