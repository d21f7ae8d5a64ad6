# OBJECT-41: `migrate` waited at a paused gateway for as long as its largest object allowed

- **Found by** an independent tester of clients. A copy of 32 MiB objects stalled for 1,149 s. It is the remainder of OBJECT-15.
- **Cause:** an attempt had only a total timeout, sized for a link of 64 KiB/s.
- **Fix:** the command uses the client's health checks, and leaves a gateway that ignores one for 30 s.
- **Test:** `TestAttemptAtAPausedGatewayEndsBeforeItsTimeout` in internal/migration.
- **Cost:** one health check every 10 s for each request that lasts that long. A paused source has no health check; see [K32](K32-one-user-stops-migration.md).
