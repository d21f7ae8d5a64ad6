# ERASE-17: A resumed gateway denied an acknowledged access key

Found by an independent tester of access control. A gateway that was paused during `access-key create` answered 403, which clients do not retry.

## Cause
The creation waited 2 s for gateways, but a gateway trusted its list for the 30 s of its lease.

## Fix
A gateway denies a key only if it requested its list within 5 s, and otherwise answers 503. The creation waits 5.25 s for a gateway that does not confirm. Asking the key service at each miss would let unsigned requests load it.

## Test
`TestOutdatedListDeniesNoAccessKey`.

## Cost
With an unresponsive gateway, creating or revoking a key waits 5.25 s instead of 2 s.
