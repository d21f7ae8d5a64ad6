# K50: a restore during an upgrade from 0.5.0 undid later writes

**Found by** a review of the project's records.

**Symptom.** Below cluster version 5, a restore was accepted while its partition had no majority, and then undid the writes that preceded its [late start](RESTORE-65-writes-before-a-late-start.md).

**Cause.** Nodes of release 0.5.0 refuse a log entry that has the start indexes, so the controller read none before it accepted the job.

**Fix.** A controller leader of this release reads them at every cluster version, and refuses the job until it has them. Below version 5 it passes them to the job in memory.

**Rejected.** Refusing `--overwrite` below version 5. The version cannot rise while a storage node is down, and `TestLostChunksAreRestoredAfterARestartOfAllNodes` needs such a restore in just that state.

**Test.** `TestRestoreDuringAnUpgradeFromVersion4UndoesNoLaterWrite`, with the storage nodes and the gateway of 0.5.0.

**Cost.** As for RESTORE-65: the submission waits for its partitions.

**Limits.** A leader of 0.5.0 still has the race, as does a failover before the job has saved its progress. `status` shows such a job as not started. The other races of 0.5.0 are in nodes that run that release, and end with the upgrade.
