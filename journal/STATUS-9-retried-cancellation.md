# STATUS-9: a retried `erasure cancel --access-key` said that nothing was cancelled

- **Found by** an independent tester of the Go client, with a proxy that dropped one response. Every request was cancelled, and the command exited with 1.
- **Cause:** the retry found no waiting request, which the command took for a mistyped key.
- **Fix:** the answer to such a retry says `repeated`. The client finishes and returns `ErrResultsOmitted`; the command says that its count is incomplete, and exits with 0.
- **Rejected:** returning the first attempt's users again would store up to a page of subjects with each outcome. The event log has them.
- **Test:** `TestRetriedCancellationOfAKeyReportsOmittedResults` in test/schedules.
- **Cost:** one field in the response, and one error of the Go client.
