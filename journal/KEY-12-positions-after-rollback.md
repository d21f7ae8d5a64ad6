# KEY-12: After an accepted rollback, a hold kept nothing

Found by an independent tester of the key service. The partition had a discarded release with a higher position, and ignored the new hold. A gateway also lost its lease for good.

## Cause
`confirm-archive` kept the incarnation, so positions were used again.

## Fix
Before it serves after a conflict with the archive, the leader commits `SkipPositions`. That moves command positions, feed positions and the access key version ahead. A new incarnation would also have changed every replica's ID.

## Test
`TestAcceptedRollbackReusesNoPosition`.

## Cost
A new command in cluster version 4. Gateways wipe their caches once. It needs a conflict that the key service has seen, and does not cover a rollback to before a recovery.
