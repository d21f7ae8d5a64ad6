# ERASE-2: The gateway's own retry applied one request twice

Found by an independent tester who checked request histories. After 2 s of packet loss, the gateway repeated `SubmitErasures` on a new connection. The kernel delivered the first copy after an acknowledged cancellation, and the user was erased.

## Cause
`LeaderClient.Call` repeats any RPC, and the command had no identity.

## Fix
That of [ERASE-1](ERASE-1-late-copies.md). The gateway generates the request ID if the client sent none. An event derives its own ID from it.

## Test
`TestLateCopiesUndoNoLaterRequest`, which also counts events.

## Cost
As for ERASE-1.
