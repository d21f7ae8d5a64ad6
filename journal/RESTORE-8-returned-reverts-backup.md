# RESTORE-8: a returned replica replaced restored objects with older ones

**Found by** an independent tester of backups, in two ways: a node that had stopped during the backup reverted 8 of 23 notes, and a replica of a mistaken restore from an older backup reverted the newer one.

**Causes.**

1. A backup copies a partition in steps, each from its own view, but kept only the lowest log index. The merge took it for the exact position.
2. Every item of a later incarnation counted as newer, also what that incarnation had only copied from a backup.

**Fix.**

1. An index lists the term and index of each step (`positions`), and a fill has one source for each. `log_index` stays the lower bound for incremental backups.
   For a backup without positions, a difference counts as newer only once two replicas have returned.
2. The file of a returned replica has its own fill, and marks the items that came from it. Those are ordered by the two sources. A client's write over an older origin is
   recovered if the partition lacks the object, and otherwise reported, since it would drop the versions in between.

**Tests.** `TestIndexHasThePositionOfEachStep`, `TestReturnedReplicaOfAnOlderRestoreRevertsNothing`, `TestReturnedCopyIsNewerOnlyWithProof`.

**Cost.** One optional member in indexes and one in returned files. The first backup after the upgrade writes a new index for unchanged partitions too.

**Wrong guess.** The first version read the replica's fill when it was stopped. A killed node has not applied its log by then, so the fill was sometimes empty, and the test failed once.

The first rule asked for two returned replicas after any restore from a backup of 0.4.0, which has no positions. `TestReleasedClustersResume` showed that this stranded the data of a released cluster. One replica may now add an object that the partition lacks, which replaces nothing. It can bring back an object that was deleted while that backup ran, if the replica lagged, as 0.4.0 did.
