# K32: one user's unreadable objects stopped every run of `migrate`

**Found by** reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The source denied 150 objects of one user, and the run never reached the next user. | 100 failures in a row counted as an outage. | After each 100, the run lists one object of the source and of the user, and stops only if that fails. Failures of 100 different users without a success still stop it. | `TestUnreadableObjectsOfOneUserDoNotStopTheRun`, `TestOnlyAnOutageStopsARun` |
| One unreadable prefix stopped a `--sync --file`. | The check that some listed user has a file ended at the first error. | It goes on while the source answers. | `TestUnreadablePrefixDoesNotStopASelectedSync` |
| A paused source cost an attempt's whole timeout, which grows with the object. | Only gateways have health checks. | A request for an object ends after a minute without a byte. | `TestAttemptAtAPausedSourceEndsBeforeItsTimeout` |

**Rejected.** Skipping a user after 100 failures. The objects that follow those would never be copied.

**Cost.** If the source lists objects but serves none, the run reports every object of about 100 users before it stops.
