# RESTORE-54: an adopted group reissued a replica ID of an abandoned recovery

- **Found by** an independent tester of the fix of RESTORE-37, in the scenario of RESTORE-53. The recovery had issued generation 1027 to a node, and the adopted original group issued it again. The node logged that its replica had diverged, and later retired its intact store.
- **Cause:** `adoptVoters` skipped 1,024 generations above those that it knew, as the recovery had done. Only restores and recoveries used the range of generations of the key service's incarnation.
- **Fix:** an adoption uses that range too.
- **Test:** `TestAdoptionReusesNoReplicaID` in internal/controller. In one run of the tester's script no replica diverged, but neither did one in a run without the fix.
- **Cost:** log entries with membership reports have a new field at cluster version 4. After a key recovery, the generation of each new replica takes up to four bytes in a Raft message, instead of two.

A controller that is rebuilt from an archive of release 0.4.0 adopts at version 3, without the range. `partition adopt` [now raises the version first](permission-and-incarnations.md).
