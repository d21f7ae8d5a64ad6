# OBJECT-102: the client reported a delivered change as never sent

- **Found by** an independent tester of clients. An endpoint died after it had received an erasure. `erase` said "stopped after 0 of 1 users", and the user was erased.
- **Cause:** net/http repeats a request with an `Idempotency-Key` by itself if a reused connection breaks, and returns only the last result. The client took that dial error, or a 403, for the outcome of the only attempt.
- **Fix:** the client traces each attempt. If net/http asks for another connection after it has written the request, the change counts as delivered.
- **Test:** `TestAttemptThatNetHTTPHasRepeatedMayApply` in package client.
- **Cost:** a refusal that the cluster does not store becomes `ErrOutcomeUnknown` if the server closed an idle connection just as the request was written.
