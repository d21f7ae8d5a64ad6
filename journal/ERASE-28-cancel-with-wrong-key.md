# ERASE-28: `erasure cancel --access-key` reported success for a wrong key

- **Found by** an independent tester of clients. Two keys had scheduled a user, and one had cancelled. A cancellation for a mistyped key then exited with 0, and the user was erased.
- **Cause:** the record had only the time of the last cancellation, which the command took for its own earlier run.
- **Fix:** from cluster version 4 the record names the keys whose requests were cancelled. While a request remains, the command succeeds only for such a key.
- **Test:** `TestCancellationOfAnotherKeyIsNotTakenForAnEarlierRun` in test/schedules, the model test, and the tester's script.
- **Cost:** about 20 bytes for each such key in a user's record, and the field `cancelled_access_keys` in the API.
- **Limit:** a record whose cancellations all precede version 4 names no key, and is judged by its times as before.
- **Rejected:** succeeding only if this run cancelled something. A repeated command, or a retry after a lost reply, would then fail.
