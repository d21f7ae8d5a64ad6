# ERASE-20: A gateway that removed itself logged no event

Found by an independent tester of the operator's tools. `node remove` failed after 30 s and blamed the key leader. The node was removed, and no event said so.

## Cause
The gateway logs the event after the change, when the key nodes already refuse it.

## Fix
A gateway answers 503 to its own removal and changes nothing, so the client moves to another. The last gateway answers 409.

## Test
`TestGatewayDoesNotRemoveItself`.

## Cost
`--force` no longer removes the last gateway.
