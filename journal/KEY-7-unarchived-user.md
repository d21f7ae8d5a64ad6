# KEY-7: A recovery lost new users and their writes

Found by a tester who reproduced the known issues. Five users who were created just before the key data directories were lost were unknown after the recovery.

## Cause
A creation did not wait for the archive.

## Fix
It waits, unless the archive has failed or is 5 s behind.

The loss remains possible during an outage of the repository. A key that no surviving medium holds cannot be recovered, so the only fix is to refuse sign-ups, and one repository must not stop the service.

## Test
`TestAcknowledgedCreationsAndErasuresAreArchived`.

## Cost
As for [KEY-6](KEY-6-unarchived-erasure.md), without the 503. Creations wait for up to 5 s when a repository starts to hang.
