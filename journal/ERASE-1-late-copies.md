# ERASE-1: A paused gateway ran attempts that the client had abandoned

Found by two independent testers, of the key service and of access control. One of two gateways was paused for 17 s. `erase --after` and a hold release timed out on it and succeeded on the other. The operator cancelled the erasure and set the hold again. The gateway resumed, ran the first attempts, and the users were erased.

## Cause
Clients repeated requests that do not commute, and no state machine could tell a late copy from a new request.

## Fix
- The Go client sends one `Idempotency-Key` with all attempts of a call. The gateway derives a `wire.RequestIdentity` from it, and sends that with every change to the key service and the controller.
- Both store each request's outcome in `Apply` for 3 hours, also if it changed nothing or was refused (`state.ApplyOnce`, internal/controller/requests.go). A copy gets the current state or the same refusal. A leader refuses a copy that a gateway received over 30 minutes ago.
- Without the header, `Apply` refuses a request with 503 if an identical one with a later signature came first. That covers curl and clients of 0.4.0.
- A gateway refuses a change that lay in its socket for over 2 s. This only narrows the window, for a request that its client never repeated.

## Test
`TestLateCopiesUndoNoLaterRequest`, `TestLateCopyOfARefusedRequestIsRefused` and `TestResumedGatewayRefusesAChangeThatWaited` in test/schedules; internal/keyservice/state/once_test.go; the step "release a hold" of the model test.

## Cost
A new key service command, three record prefixes and a field of controller commands, all from cluster version 4; until an upgrade is complete only the socket check applies. Two callers that share a key, send identical requests without the header and have different clocks can get 503.

## What remains
A request that never got an answer may still take effect later, as docs/design/promises.md says. [ERASE-25](ERASE-25-late-delete-bucket.md) keeps it from undoing a later one, and covers DeleteBucket, rebuilt controllers and `damage delete`.

## A failed attempt
The first version had only the header. The original case still erased all six held users, because it releases holds with plain curl.

## A regression of this fix
An independent tester of administration ran `access-key create` concurrently, and 36 of 200 commands got 503. That command and `token create` send no `Idempotency-Key`, so commands with equal flags counted as attempts of one request. A late creation undoes nothing, so the gateway no longer orders these two routes by their signatures, for any client. They still require that their access key is valid when they apply. Test: `TestIdenticalCredentialCreationsSucceedInAnyOrder` in test/schedules.
