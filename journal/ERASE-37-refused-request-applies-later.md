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

## Batches and renames (OBJECT-66)

A refused batch or RenameObject stored nothing, so any other client could get 412 for a retry, while its unanswered first attempt applied later.

- **Fix:** a write with a token commits its refusal for a condition, a source, a size or the quota before it answers. The commit of the batch and that of its refusal each require that the other's record is absent.
  The refusal's key covers the token and the parameters, so a corrected request may keep its token, and a gateway of 0.6.0 never takes the record for a response.
- **Tests:** `TestRefusalOfABatchEndsItsOtherAttempts` and `TestConcurrentAttemptsOfABatchGetOneOutcome` in test/simulation, and the model's step "run a batch".
- **Cost:** a write with a token reads one more record, in the same call. Its refusal takes one more read and a commit, and leaves a small record for 24 hours. If that commit fails, as on a full disk, the answer is its error.
- **Limits:** a request without a token has no identity, like every other S3 write. A refusal for the credentials, or for an absent or suspended user, cannot be stored under the user's key.
  A gateway of 0.6.0 ignores the record, so the Go client still reports the refusal of a retry as an unknown outcome.
