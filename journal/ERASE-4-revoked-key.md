# ERASE-4: A revoked key completed requests that it had opened earlier

Found by an independent tester of access control. With slow bodies, a key created an admin key and a token, and deleted objects, 45 s after its revocation.

## Cause
The key was checked once, before the body. Only erasures and holds checked it again.

## Fix
The gateway checks the key again after any body, after a long poll, and before each write of a download. The key service checks it in `Apply` for every admin command. The controller asks the key service before each change.

## Test
`TestRevocationEndsAuthenticatedRequests` and `TestRequestCreatesOneAccessKeyAndNoneAfterItsRevocation`.

## Cost
A change in the controller needs an answer from the key service, through one new RPC.
