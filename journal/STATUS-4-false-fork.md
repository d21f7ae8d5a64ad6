# STATUS-4: `witness publish` reported a fork of an intact log

- **Found by** an independent tester of the operator's tools, after `key-service recover`.
- **Cause:** the witness's size was compared with the signed size. The recovered log had every entry, but had to sign the last ones again.
- **Fix:** only a size beyond the whole log is a conflict. One beyond the signed part gets 503, which the publisher retries.
- **Test:** `TestWitnessAheadOfTheSignedLogIsNoConflict` in internal/keyservice.
- **Cost:** none.
