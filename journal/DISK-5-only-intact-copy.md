# DISK-5: the only intact copy of a value was given up

**Found by** an independent tester of record storage.

**Symptom.** One replica had missed a write, one had a flipped bit in it, and the third was down. Snapshots carried the record as lost, and the third replica was deleted when it returned.

**Cause.** `queryPeers` took the damaged leader and the lagging voter for a majority without a copy.

**Fix.** If any copy is damaged, a value or chunk file counts as lost only when every voter has answered, was removed, or has registered another store. Until then reads get 503 and snapshots wait.

**Test.** `TestDamagedValueIsNotLostWhileAVoterDoesNotAnswer`.

**Cost.** With these three faults the partition is unavailable until the voter returns or its node is removed.

## The disk that returns after the rebuild

**Found by** reading the code. `TestReturningDiskSuppliesTheValueThatItsPartitionHasLost` in internal/controller reproduced it: the value stayed unreadable.

**Symptom.** A voter's node started on an empty mount, so the value counted as lost. When the disk returned, its replica was deleted with the only intact copy.

**Cause.** The controller compared only log positions before it called a copy redundant.

**Fix.** While a voter may have lost values, a replica that was absent is kept as a returned replica. Once its node has caught up, it searches its returned replicas for payloads with the checksums of its lost values, and repairs those. It searches its retired stores in the same way before it deletes them (`TestRetiredStoreSuppliesTheValueThatItsPartitionHasLost`). The peers then repair from it at their next read or scrub.

**Wrong guess.** A first version searched only retired stores. But the controller accepts the returning store, and only its replicas are replaced.

**Cost.** One scan of the index for each of those searches. While any record of a voter's node is damaged, a returning disk yields returned replicas, which an operator discards.

**Limit.** Only the node with the disk searches it. If the partition has moved off that node, the returned replica is kept but supplies no value, and a retired store is deleted.

**Expected failure.** `TestKnownIssueReturningDiskSuppliesNoValueAfterItsPartitionHasMoved` in internal/controller shows what remains.
