# RESTORE-7: a survivor's uncommitted entries hid returned writes

**Found by** an independent tester of backups. After `partition recover` from a cut-off leader, 5 of 24 acknowledged notes got 404, and `returned recover` and `discard` exited with 0.

**Cause.** The partition recorded the survivor's last index without its term. The merge called every returned item at or below that index identical without comparing it,
although the two logs had different entries there.

**Fix.** After a recovery the merge compares the contents of every object. Where they differ, `History.checkNewer` needs a proof of the order: the terms of both logs
(`FillSource.Term`), and the revisions of the two copies. Without one, both copies are kept, `recover` exits with 1 and `discard` refuses. A partition that 0.4.0 recovered has no
term; there the return of two replicas is the proof, because the newer of a majority has every committed entry.

The same rule covers the reverse case, a returned deposed leader whose uncommitted entries replaced acknowledged ones, and a survivor that had not applied a split.
In a returned replica of the partition's own incarnation order, every difference is unordered (`TestDifferencesOfADivergedReplicaAreUnordered`).

**Tests.** `TestUncommittedEntriesOfASurvivorHideNoReturnedWrite`, `TestReturnedCopyIsNewerOnlyWithProof`, and the model's step "recover from a survivor whose log has diverged".

**Cost.** Fills have terms, and `returned recover` and its comparison need cluster version 4. An object that the survivor itself overwrote in an uncommitted entry is reported, not recovered.

**Rejected.** Recording the survivor's commit index as the point of divergence: after a crash during the recovery, or for the second half of a split, the log has already been applied and that index is gone.
