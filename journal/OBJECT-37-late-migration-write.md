# OBJECT-37: a late write of an interrupted `migrate` brought back a deleted object

- **Found by** an independent tester of clients. A paused gateway applied the first run's writes after a later `--sync` and `--check` had passed.
- **Cause:** an addition's only condition was `If-None-Match: *`, which holds again after a deletion.
- **Fix:** each run stores a random ID in the user's config, and sends it with its writes. Gateways refuse any other ID, and the commit is conditional on that config.
- **Test:** `TestLateWriteOfAnEarlierRunIsRefused` in test/migration.
- **Cost:** each run except `--check` commits one config for each user, and each of its writes reads the config. The times in the manual were measured before. Of two concurrent runs for one user, the earlier fails.

A tester of the fix delayed the request that stores the ID, which made the earlier run current again. The request now names the run that it replaces (`TestLateStartOfAnEarlierRunChangesNothing`), and a run sends it before it lists the user's objects.

The first tester noted that a write which gets 412 also ends a migration. That is kept, and now documented: such a request shows that the app has switched.
