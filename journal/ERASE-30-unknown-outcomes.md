# ERASE-30 and ERASE-31: commands that did not say what was in force

- **Cause:** each command worded its own failure, and the client returned a bare `context canceled`. The wait for the key archive said "the change is in force" without knowing the command's outcome.
- **Fix:** `client.Call` knows whether an attempt may have arrived, and names the route's change in the error. A route that its table lacks counts as a change.
  The console collects the acknowledged changes, and prints them if a later step gets no answer. The key leader qualifies the archive's error by the outcome of the command.
- **Rejected:** a message in each command. Three had one, and every new command would have needed another.
- A 403 after an unanswered attempt is not final, because a gateway refuses a revoked key without asking for the earlier outcome. 400, 404, 409 and the quota are.
- `access-key revoke` lists the key's waiting requests after the revocation. Listing them first would delay it, and could miss a last request. A key that revokes itself lists first, for at most 1 s.
- **Tests:** internal/cli/outcome_test.go, `TestOutcomeIsUnknownOnlyIfAChangeMayHaveArrived`, `TestLateCancellationIsNotCalledInForceWithoutTheArchive`.

**Size of the change:** 308 lines added and 44 deleted, without tests.

## A duplicate signal

- **Found by** the release check: in 1 of 7 runs, `erase` printed nothing after `timeout --signal INT`.
- **Cause:** `timeout` signals the process and then its group. The first signal restored the default action, so the second could end the process before its message. That applied to every command, `serve` and its seal store guard included.
- **Fix:** signals within 1 s of the first count as its duplicates. A later one still ends the process.
- **Measured:** with two SIGINTs 0 to 0.5 ms apart, `erase` printed nothing in 7 of 100 runs before the fix, and in 0 of 100 after it.
- **Test:** `TestDuplicateSignalLetsTheCommandReportItsOutcome` in internal/cli/console.
