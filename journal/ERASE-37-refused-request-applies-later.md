# ERASE-37, OBJECT-66: a refused request was applied later

- **Found by:** a design review (restores), and an independent tester of batches.
- **Symptom:** a restore got 404, and its delayed first attempt later reverted an acknowledged write. `RunBatch` returned `ErrPreconditionFailed`, and its first attempt later deleted a note.
- **Cause:** the key service and the controller store their refusals, but a gateway did not store its own, and a batch stores none. The Go client took any 400, 404, 409 or 412 for final.
- **Fix:**
  - A gateway that refuses a request for the controller stores that there (`MethodCommitRefusal`). If an earlier attempt was applied, or the refusal cannot be stored, it answers 503.
  - Quotas, migrations and damage deletions change a partition. The route wrapper looks up and stores their outcomes in the key service.
  - After an unanswered attempt, the Go client takes only stored refusals for final. Any other becomes `ErrOutcomeUnknown`, and no longer matches `ErrPreconditionFailed` and the like.
- **Test:** `TestRefusalOfAGatewayEndsEveryAttempt`, `TestAppliedRequestIsNeverRefused`, `TestRefusalIsFinalOnlyIfNoAttemptCanApply`.
- **Cost:** a quota or the start of a migration with an idempotency key takes a read and a commit of the key service. While the controller's leader runs an earlier release, a gateway's refusal of a job is a 503.
- **Rejected:** storing every refusal in the key service. The controller would not see it, so an attempt that had passed the lookup could still apply, and an applied one could still be refused.
- **Limit:** a partition's change and its stored outcome are two commits. Two attempts that run at once, while the cause of the refusal ends, can still differ, so the Go client does not trust those refusals.

**Still open (OBJECT-66).** A refused batch or RenameObject stores nothing. Any client but the Go client of 0.7.0 can therefore get 412 for a retry, while its unanswered first attempt applies later. `TestKnownIssueBatchAppliesAfterItsRetryWasRefused` in test/simulation is expected to fail.
