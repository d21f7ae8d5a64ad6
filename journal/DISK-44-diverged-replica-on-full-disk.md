# DISK-44: a diverged replica that could not be exported closed the whole store

**Found by** reading the code (K5), and shown by an independent tester of copies.

**Symptom.** A node with 300 MiB free had a diverged replica of 360 MB. It closed and reopened its store every few seconds, and all its partitions stayed under-replicated.

**Cause.** `keepDivergedReplica` bypassed `saveReplica`, which postpones an export after ENOSPC. Each attempt also filled the disk, which can fail the log or the index.

**Fix.** The replica stays stopped until its export succeeds, and the map does not apply to it meanwhile. It counts as recovering and as a kept copy. Every export of a returned replica now stops with 64 MiB free.

A first version kept one retry delay for the whole node. In one of two runs of the tester's script a second partition stayed under-replicated, presumably a small diverged replica that waited behind the large one, so each partition now has its own delay.

**Test.** `TestDivergedReplicaThatCannotBeExportedStopsAlone` in internal/controller. The reserve has no Go test.

**Cost.** That partition stays under-replicated until the disk has room or the replica is moved.
