# DISK-5: the only intact copy of a value was given up

**Found by** an independent tester of record storage.

**Symptom.** One replica had missed a write, one had a flipped bit in it, and the third was down. Snapshots carried the record as lost, and the third replica was deleted when it returned.

**Cause.** `queryPeers` took the damaged leader and the lagging voter for a majority without a copy.

**Fix.** If any copy is damaged, a value or chunk file counts as lost only when every voter has answered, was removed, or has registered another store. Until then reads get 503 and snapshots wait.

**Test.** `TestDamagedValueIsNotLostWhileAVoterDoesNotAnswer`.

**Cost.** With these three faults the partition is unavailable until the voter returns or its node is removed.

**Limit.** A voter whose node starts on an empty mount counts as lost. If its disk returns after the rebuild, its copy of the value is not merged.
