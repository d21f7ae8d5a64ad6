# Stopping a key node whose seal store is unreadable

Its keys may then be only in memory, and a rolling restart of a majority lost all data. The manual only warned.

| Option | Result |
|---|---|
| Write the keys to the data directory, or hand them to a peer | Breaks P2: that copy is never erased |
| Defer the stop only if the other stores are no majority | Needs a leader, and concurrent stops pass the check together |
| Defer every stop until the store can be read back | Chosen. It needs no other node. |

The node keeps serving, so `node confirm` can still move its keys to a new medium. A second signal or SIGKILL ends it, and a crash still loses the keys.
A node that stops because its data directory failed is not held: without a replica it could not move them.

Test: `TestNodesWithUnreadableSealStoresStopOnlyOnceTheirKeysAreStored` in test/keyservice.
