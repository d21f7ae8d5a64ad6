# KEY-21: After an accepted rollback, a stored cursor skipped events

Found by an independent tester of the clients. `events --after` printed nothing, because new events had lower cursors.

## Cause
That of [KEY-12](KEY-12-positions-after-rollback.md).

## Fix
That of KEY-12.

## Test
`TestAcceptedRollbackReusesNoPosition`.

## Cost
As for KEY-12.
