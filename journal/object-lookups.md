# Looking up one object in the write buffer

## The problem

Restoring one user with 100,000 notes took 64 s, although writing the same notes through S3 took 3.5 s. Earlier measurements had many users with few objects each, and did not show it.

The first guess was the limit of 128 commits in flight. A CPU profile of the record nodes showed something else: 87% of the time was in `writeBuffer.appendRange`. A restore commits each object on the
condition that no record has its prefix, or deletes that prefix first. The buffer is unsorted and linked its changes only by user, so each such lookup walked all of the user's buffered
changes. The cost was quadratic between two flushes, and was paid under the partition's lock.

## Options

| Option | Result |
|---|---|
| A sorted buffer | Not built. Every write would pay for a lookup that ordinary writes never make. |
| A chain for each object, maintained by every write | Not built, for the same reason: one more map update for each write. |
| A flush whenever a user's chain is long | Not built. It writes a table for all partitions of the node, and lookups still walk the frozen buffer meanwhile. |
| Chains for objects, extended by the lookups that need them | Chosen. The same restore takes 7.3 s. |

A lookup uses the chains only if its user has more than 128 buffered changes, so an occasional multipart upload does not index a whole partition's buffer.

Both times are single runs of `backup restore --user ID --overwrite` on a shared 32-core machine, whose load average was 111 in the first and 47 in the second. The profile is the better evidence.

## Lists of users

A restore of 10,000 listed users with 10 notes each took 28 s for another reason. The repair of lost chunks ran one task for each user, and each task opened a view of the partition, which
flushes the node's index. Listed users now share their partition's repair tasks, and the restore took 16 s (single runs on different clusters, at load averages of 111 and 217).

The import still runs one task for each user, which reads the range's index again: over 1.3 GiB for 110 MB of notes. The limit of 10,000 users bounds that cost.
