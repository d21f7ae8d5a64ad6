# KEY-7: A recovery lost new users and their writes

Found by a tester who reproduced the known issues. Five users who were created just before the key data directories were lost were unknown after the recovery.

## Cause
A creation did not wait for the archive.

## Fix
It waits, unless the archive has failed or is 5 s behind.

The loss remained possible during an outage of the repository, and refusing sign-ups then seemed the only fix. That overlooked the storage nodes: see [the mirrors](key-archive-mirrors.md).

## Test
`TestAcknowledgedCreationsAndErasuresAreArchived`.

## Cost
As for [KEY-6](KEY-6-unarchived-erasure.md), without the 503. Creations wait for up to 5 s when a repository starts to hang.
