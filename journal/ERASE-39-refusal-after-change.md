# ERASE-39: a large reply or event gave 400 after the change

- **Found by:** an independent tester of holds, and a design review.
- **Symptom:** a cancellation for 10,000 users with long references was applied and got 400, "nothing changed". Their listings, ListBuckets and their restore failed. A maintenance window with 16 KiB of names opened, got 400 and had no event.
- **Cause:** replies were bounded by count only, and the transport refused one above 32 MiB with `ErrInvalid`. The event's refusal was passed on as the request's.
- **Fix:**
  - Pages of schedules, of events and of a cancellation for all users end at an estimated 12 MiB. `GetSchedules` returns the first users that fit, and the gateway asks for the rest.
  - A change stays one command. Beyond that size its reply omits the lists of requests and holds, and the gateway reads them afterwards.
  - An oversized reply is `ErrUnavailable`, any error after a change is a 503, and `RecordEvent` cuts long details.
- **Test:** `TestSchedulesBeyondTheSizeOfAReplyAreComplete`, `TestLargeEventsAreRecordedAndListed`, `TestOversizedReplyFailsOnlyItsCall`.
- **Cost:** partial replies need cluster version 6; until then such a request gets 503. The lists that the gateway reads afterwards may be newer than the state beside them.
- **Failed attempt:** replacing every 503 after a change as well. A revocation waits for a cut-off gateway with `SlowDown`, which the Go client retries beyond its timeout.
- **Rejected:** splitting a change's users over several commands, because a release or an outdated position must refuse all or none. Compression, because distinct references would still exceed the limit.
