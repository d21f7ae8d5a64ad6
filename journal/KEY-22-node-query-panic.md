# KEY-22: a query for a node panicked the key node that led the controller

- **Found by** an independent tester of request histories, whose load met it during a drain.
- **Cause:** `getNode` used its observation before it checked the error, and the observation is nil if the call ends during a new leader's first seconds.
- **Fix:** it checks the error first. `observeFresh`, whose caller also reads before it checks, returns an observation with its error.
- **Test:** `TestNodeQueryThatEndsEarlyStopsNoController` in internal/controller.
- **Cost:** none.
