# ERASE-25: a late DeleteBucket undid a cancellation

- **Found by** the developer of ERASE-1 in the code, and shown by an independent tester of admin requests. A DeleteBucket timed out at a paused gateway and succeeded at
  another. The erasure was cancelled, the gateway resumed, and the erasure was scheduled again.
- **Cause:** a cancellation refuses only the closure numbers up to its own, and the late attempt took a new one.
- **Fix:** the submission carries the identity of an admin request without an idempotency key, so the key service refuses it after one with a later signature. The gateway
  then aborts the closure, and the next write reopens the bucket. A DeleteBucket that lay in the socket for over 2 s is refused too.
- **Tests:** `TestLateDeleteBucketUndoesNoCancellation`, `TestResumedGatewayRefusesADeleteBucketThatWaited`.
- **Cost:** two outcome records for 3 hours. Two callers that share a key, delete the same bucket and have different clocks can get 503.

## Requests that were never repeated

That fix compared only attempts of one request. A presigned DeleteBucket, and any admin request that its client gave up, could still undo a later one.

- **Fix:** every attempt carries two times: its arrival at a gateway's socket, and its signature. The key service stores the latest of each for every user's erasures,
  cancellations, holds and releases, also if they changed nothing. The controller does so for each setting and node. `Apply` refuses an attempt that precedes a conflicting
  request in either time, with 503 `RequestOutOfOrder`. Stored times are limited to the cluster time, so a client whose clock is ahead blocks nobody.
- A rebuilt controller has lost these records, so it refuses every attempt from before its rebuild.
- `damage delete` stores its outcome in the key service, and looks for it after its scan. A late copy therefore deletes nothing that was damaged later.
- **Tests:** `TestAbandonedRequestUndoesNoLaterOne`, `TestPresignedDeleteBucketUndoesNoLaterCancellation`, `checkLateDamageDeletion`, internal/keyservice/state/order_test.go,
  internal/controller/requests_test.go, and the model's step "release a hold".
- **Cost:** one more lookup for each user of an erasure. A scheduled erasure, cancellation, hold or release needs two for each user, and keeps two records for 3 hours.
  Of two concurrent conflicting requests, one can get 503. A caller whose clock is behind another's gets 503 for that long, unless it copies the header described below. A DeleteBucket
  that was presigned before a cancellation gets 503 for 3 hours or more.
- **No fix is possible** for an attempt that is delayed before it reaches a gateway, and whose signature is no older than that of the later request (for a DeleteBucket, at
  most a second older). A new request could have the same bytes and arrive at the same time. Below cluster version 4, old key nodes cannot store the times.
- **Rejected:** comparing a signature with the cluster time of the later request. A single curl user with a slow clock could then not release the hold just set.

## Three faults of that order

An independent tester of request ordering found them. The first two were regressions.

- **A slow host could not cancel, so the user was erased.** The Go client signed again by `Date`, but its gateway's clock was 120 s behind too. The refusal now has the header
  `x-amz-shredstore-min-signing-time`, with the later of the stored signing time and the gateway's time, and the client copies it into its next attempt.
  Signing by that time instead would get 403 from a gateway that is over 15 minutes behind it.
  Tests: `TestSecondAttemptIsInOrderAtAGatewayWithASlowClock`, `TestRefusalSuppliesTheSigningTimeOfTheNextAttempt`.
- **`erasure cancel USER --access-key KEY` refused that key's earlier erasures of all users.** The record for the whole key is now stored only if the request names no user.
  Test: `TestCancellationOfNamedUsersRefusesNoOtherErasure`.
- **A client whose clock was ahead undid its own later hold or cancellation,** because the stored signature was limited to the cluster time. Where that limit applies, a second
  record now keeps the unlimited time for that access key. Test: `TestClientWithAFastClockDoesNotUndoItsCancellation`.
  Cost: that record, and one more lookup if a conflicting record exists. Other hosts with the key get 503 for that user's erasure or release until that time, unless they copy the header.
- **Remains:** such a client's delayed hold, cancellation or change of a setting or node can still undo its later request. Releases and erasures get no second record, since
  one fast host could then block the holds and cancellations of a plain HTTP client that shares its key.
- **Settings and nodes,** including a bucket's, later got such a time too, from cluster version 6 in the controller. It names no access key, and binds only an attempt whose signature is over 10 s from the cluster time, so it blocks no accurate clock.
  A delayed attempt therefore still passes if it arrives within 10 s of its own signing time. Test: `TestClientWithAFastClockDoesNotUndoItsSetting`.
  Cost: after a change by a fast client, other clients with wrong clocks get 503 for that setting until their clocks have reached its signature, unless they copy the header.

## Log positions

Times cannot order an attempt that is delayed before a gateway. A position that the client learned before it sent the attempt can: every later change has a higher one.
The records of the last change now hold its position too, and `Apply` refuses a request that names an earlier one. The time checks stay, for requests without a position.

| Option | Result |
|---|---|
| Read the position before each change | Rejected. It adds a round trip to the key leader to every erasure, and needs a route for each of the two logs. |
| Name position 0, and take the position from a refusal | Chosen. A change costs one more attempt only within 3 hours of a conflicting one. |
| Fail on every refusal | Rejected: position 0 also precedes changes from before the call. Only `hold release` fails, with the position of the holds that it has shown. |

A position older than the retained records needs no refusal, because no signature is valid for that long. `hold release` gives up a confirmation after an hour for the same reason.
A rebuilt controller has lost its records, and refuses every position from before the rebuild.

Requiring a position for releases, cancellations and policies was rejected: it would refuse every request that follows the manual with plain HTTP, and the Go client of 0.5.0.

**Remains:** requests without a position, and so all of S3. The proof above holds for them.
**Tests:** test/schedules/position_test.go.

**Size of log positions:** 257 lines added and 35 deleted, without tests.

## Signatures from the future

The proof above was too wide. The test of the open bug delivered a release whose signature was 115 s in the future, and such a signature shows that the clock is wrong, so the server can tell that it orders nothing.

- **Fix:** from cluster version 6, a release, erasure or DeleteBucket without a position that is signed over 10 s ahead counts as one with position 0, if a conflicting hold or cancellation arrived at most 15 minutes before its signing time.
  It gets 409 `PositionOutdated`. A clock that is further ahead cannot sign a valid request. If the same access key signed that change ahead too, the two signatures decide, as before.
- **Tests:** `TestClientWithAFastClockUndoesNoHoldOrCancellationOfAnother`, `TestSignatureFromTheFutureNeedsAPositionAfterAHoldOrCancellation`.
  `TestClientWithAFastClockDoesNotUndoItsCancellation` accepted such an erasure under another key. That erasure now has an accurate signature, which the first key's record would refuse just as well.
- **Cost:** no lookup and no record. A client with a fast clock and no positions gets 409 for up to 15 minutes after such a change.
- **Not applied** to holds, cancellations and settings, although it could be. A refused cancellation loses the user's data, as the slow host above did, and an S3 client cannot send the position that would end the refusal of a setting.
- **A bug of this fix,** found by an independent tester of restores: after the new 409, every write to the bucket got 503 for 10 s, in 3 of 3 runs. DeleteBucket aborted its closure only after the kinds of error that it listed, and the test's last write retried.
  It now aborts the closure after every failure, which is safe because an abort never cancels a scheduled erasure. The 409's message names the clock too. Test: `TestRefusedDeleteBucketBlocksNoWrite`.

### Why the rest cannot be fixed

A hold is set at time H. A release with the signing time S, where S >= H, arrives at about S. Two histories give the same bytes at the same time, after the same log:

1. A client with an accurate clock sent it at S. It must be applied.
2. A client whose clock is ahead by more than S - H sent it before H, and a proxy held it. It must be refused.

With S in the second of H, history 2 needs no wrong clock. Any rule gives both one answer, so only something that the client learned after H can separate them, and that is a position.
Refusing the first attempt and accepting a second does not help, since the proxy can hold both. Refusing every release without a position for 30 minutes after a hold is safe, but refuses history 1, and for S3 no client could comply.
`TestKnownIssueDelayedReleaseUndoesALaterHold` now delays the release by the lead of its clock, which is history 2, and is expected to fail.
