# ERASE-19: `policy` changed the repository before its last question

Found by an independent tester of the operator's tools. After "n", it printed "nothing was changed", and later backups went to the new repository.

## Cause
Each setting asked its question just before its own request.

## Fix
All questions precede the first request. If the cluster refuses a later setting, the error names those that were changed.

## Test
`TestUnconfirmedPolicyChangesNothing`.

## Cost
None.
