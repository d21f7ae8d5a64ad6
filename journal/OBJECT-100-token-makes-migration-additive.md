# OBJECT-100: a batch that only read kept `migrate --sync` from replacing objects

- **Found by** an independent tester of clients. After a batch of gets with a token had reached an empty user, every replacement and deletion of a later migration got 409.
- **Cause:** the first run tested for an empty user with a condition that any record fails, including that of a token, a completion or a refusal.
- **Fix:** after it has started an additive migration, the gateway scans the user, and makes the migration exclusive if it finds only such records. A client's write in between ends the migration as usual.
- **Test:** `TestRefusedWriteEndsAMigrationAtEveryGateway` in test/simulation now begins with such a token.
- **Cost:** one short scan for each user who has records before the first run. If the gateway fails between the two commits and the run ends too, the user stays additive.
