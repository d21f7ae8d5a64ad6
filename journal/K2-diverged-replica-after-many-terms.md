# K2: a diverged replica that stayed away for 16 terms was overwritten

**Found by** reading the code, as a limit of DISK-7. `TestDivergedReplicaIsRecognizedAfterManyTerms` in internal/replication/multiraft/core reproduces it in the Raft simulation.

**Symptom.** The only replica with writes that a rollback had cost got a snapshot, instead of being kept as a returned replica.

**Cause.** A log kept the first entries of its last 16 truncated terms. Without the first term after the loss, the leader could not prove the divergence.

**Fix.** Only an election that skips terms can lose committed entries. A log now also keeps the first entries of the last 16 earlier terms that follow a skip. If even those do not reach back to a partition's follower, its node keeps it as a returned replica.

**Rejected.** Keeping every follower that is older than 16 terms. Ordinary handovers would then produce returned replicas, which need an operator.

**Cost.** Up to 64 records without entries at each truncation, instead of 32. Earlier releases read them and keep 16 terms. An intact replica that misses more than 32 elections after restarts, and the truncation of the log, is kept although it has nothing new.

## Open: a term that a rollback of all disks reuses

If all voters are rolled back, their reports are conclusive and no term is skipped. A later merge then takes the stamps of the lost history for known ones. It needs a rollback that the watermarks miss, a fourth copy from the lost history, and then the loss of the partition. `TestKnownIssueMergeMissesAWriteOfAReusedTerm` in test/simulation is expected to fail: it rolls back every disk of the cluster, and the merge reports success without the write. That is a race, since the two histories can reach different terms. With four more restarts in the lost history, and so a later term, the merge restored it.

Skipping terms at every restart of a whole group would close it without a new format. It was not built, because a skip makes each node read the list of all erased users (DISK-41), and that would then follow every restart of a cluster.
