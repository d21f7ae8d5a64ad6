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

## The partition that has moved off the disk's node

**Symptom.** Only the node with the disk searched it, for its own replicas. After a drain or a repair the value stayed lost, and a retired store with it was deleted.

**Fix.** The controller names the nodes that share a partition with a node that reports damage. Each lists its lost values, and the node with the disk sends the payloads that it finds. The recipient compares the checksums again. A retired store is kept until all of them have answered. Returned replicas are searched again while damage is reported, after 15 seconds at first and at last hourly.

**Wrong guess.** The first version took the peers from the node's map, which holds only its own partitions.

**Test.** `TestReturningDiskSuppliesTheValueAfterItsPartitionHasMoved` in internal/controller, for a returned replica and for a retired store.

**Cost.** Two RPCs, from cluster version 6. Each search scans the indexes of those nodes; without reported damage it asks none. A node that sends a lost value in a snapshot starts a scrub.
