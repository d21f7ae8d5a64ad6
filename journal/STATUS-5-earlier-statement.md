# STATUS-5: a hold or cancellation from before the closure explained an account

- **Found by** an independent tester of audits. A hold of under a second explained a receipt that was 329 days late.
- **Cause:** the report asked only whether a statement existed.
- **Fix:** a late account is explained if its schedule and hold cover the excess over the deadline, and a cancellation counts only from the closure on.
- **Test:** `TestStatementExplainsOnlyTheDelayThatItCovers` in internal/evidence/reconcile.
- **Cost:** none.

The first fix took a cancellation on the day of a closure without a time of day for an earlier one. Such a closure now counts from the start of its day.
