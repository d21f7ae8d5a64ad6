# OBJECT-82: a refused write ended a migration only at some gateways

- **Found by** an independent tester of connectors. After a 412 at a gateway that had not served the migration, `migrate --sync` still replaced the object.
- **Cause:** the gateway's cached flags showed no migration. Only a commit would have revealed that they were outdated, and a refusal makes none.
- **Fix:** if a plan ends without a commit and its reads have revealed a migration, the write starts again, which ends the migration first. All writes share that loop.
- **Test:** `TestRefusedWriteEndsAMigrationAtEveryGateway` in test/simulation, and the tester's script.
- **Cost:** none outside a migration.
