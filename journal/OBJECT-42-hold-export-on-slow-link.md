# OBJECT-42: `hold export` could not save a large version over a slow link

- **Found by** an independent tester of clients, with 5 MiB at 2 Mbit/s.
- **Cause:** each response carries up to 4 MiB, and an attempt ended after 15 s.
- **Fix:** these requests may take 10 minutes more while the gateway answers health checks.
- **Test:** `TestHeldContentMayTakeLongerThanTheAttemptTimeout` in client.
- **Cost:** none.
