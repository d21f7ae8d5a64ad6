# K2: a diverged replica that stayed away for 16 terms was overwritten

**Found by** reading the code, as a limit of DISK-7. `TestDivergedReplicaIsRecognizedAfterManyTerms` in internal/replication/multiraft/core reproduces it in the Raft simulation.

**Symptom.** The only replica with writes that a rollback had cost got a snapshot, instead of being kept as a returned replica.

**Cause.** A log kept the first entries of its last 16 truncated terms. Without the first term after the loss, the leader could not prove the divergence.

**Fix.** Only an election that skips terms can lose committed entries. A log now also keeps the first entries of the last 16 earlier terms that follow a skip. If even those do not reach back to a partition's follower, its node keeps it as a returned replica.

**Rejected.** Keeping every follower that is older than 16 terms. Ordinary handovers would then produce returned replicas, which need an operator.

**Cost.** Up to 64 records without entries at each truncation, instead of 32. Earlier releases read them and keep 16 terms. An intact replica that misses more than 32 elections after restarts, and the truncation of the log, is kept although it has nothing new.

## A term that a rollback of all disks reuses

**Symptom.** If all voters were rolled back, their reports were conclusive and no term was skipped. A later merge then took the stamps of the lost history for known ones, and reported success without its write. It needs a rollback that the watermarks miss, a fourth copy from the lost history, and then the loss of the partition.

**Fix.** A partition's replica skips to the Unix time in milliseconds before it campaigns, if no voter has outlived the restart. It needs no extra election and no new format.

**Test.** `TestMergeRestoresAWriteFromBeforeARollbackOfAllDisks` in test/simulation, and `TestRestartOfAllVotersSkipsToATermThatNoEarlierHistoryHas` in internal/replication/multiraft/core.

**Cost.** After a restart of all replicas of a partition, its leader compares the confirmed holds, and its node reads the list of all erased users once in the background (DISK-41). That is right, since the same rollback can undo a fence. A term then takes 6 bytes instead of 1 in log records, messages and stored stamps. A restart of one or two replicas skips as before. None of this was timed.

**Limit.** The clock must have advanced between the two histories, and must not have been ahead at an earlier skip.
