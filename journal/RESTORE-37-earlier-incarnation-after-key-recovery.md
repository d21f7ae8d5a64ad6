# RESTORE-37: after `key-service recover`, replicas from before a restore replaced the current ones

- **Found by** an independent tester of the operator's tools. Three nodes with disks from before a restore started 3 s before the others. All 48 objects had their earlier content, and the current replicas became returned ones that could not be merged.
- **Cause:** a rebuilt controller ran every replica that registered, and adopted the first group that elected a leader. Nothing that survives a recovery recorded the incarnations.
- **Fix:** the controller keeps the latest incarnation of each range in the key archive, beside the policy. A recovery of a partition counts once it is finished, since its survivor may hold the previous incarnation until then. Nodes name the incarnation of each replica when they register or report a split, and the leader of a rebuilt controller removes the earlier ones from the command. Those never run, and become returned replicas once their partition is placed.
- **Tests:** `TestReplicasFromBeforeARestoreDoNotRunAfterKeyServiceRecovery` in test/backup; `TestMinIncarnationsOnlyRise` in internal/controller/topology. The tester's script passes.
- **Cost:** a range of which only earlier replicas survive gets 503 until a restore, as it does without a recovery. Each controller leader reads its stored state from the key service once. No logged command changes; release 0.4.0 ignores the new fields and is not protected.

The same tester showed a second trigger: one old disk made the rebuilt controller cut a range as it had been before the restore. Its script passes with this fix.

## A regression of the fix

- **Found by** an independent tester of this fix. With only superseded replicas of generation 1024 present, the advised restore stayed at 0%, and the nodes retired their intact stores as corrupt.
- **Cause:** the records no longer learned the generations of those replicas, so the restore issued their IDs again.
- **Fix:** each incarnation of the key service, up to the 127th, starts a range of 65,536 generations for re-created partitions. This also covers disks that register after the restore.
- **Test:** `TestRestoreAfterKeyServiceRecoveryReusesNoReplicaID` in internal/controller/topology. The tester's script passes.
- **Cost:** it needs cluster version 4. The two generations in a Raft message of such a partition take up to four bytes each, instead of two.

### Below cluster version 4, and in `partition recover`

- **Found by** reading. A rebuilt controller raises no version while a partition is unplaced, so a cluster that was recovered from an archive of 0.4.0 restored at version 3, and issued generation 1024 again. `partition recover` used no range at any version.
- **Fix:** a rebuilt controller that has not found every partition raises the version before it replaces one. A recovery uses the same range as a restore.
- **Rejected:** a new field at version 3, which a key node of 0.4.0 would ignore; and 64 restores without replicas, each of which skips 1,024 generations, because an interruption leaves a record that nothing expects.
- **Tests:** `TestRestoreByARebuiltControllerOfVersion3ReusesNoReplicaID` in internal/controller; `TestRecoveryAfterKeyServiceRecoveryReusesNoReplicaID` in internal/controller/topology.
- **Cost:** in that state both commands are refused while a node runs an earlier release, and a node that was down must be upgraded before it returns. The recovery's log entry has a new field at version 4.

## An archive that lacks the restore or recovery

- **Found by** the developer of the first fix. `partition recover` ran during a repository outage, a write was acknowledged, and the key data directories were lost. The two replaced replicas started first, and served the earlier content.
- **Cause:** the new incarnation served before the key archive had it.
- **Fix:** a restore imports nothing, and a recovery lifts no guard, until the archive has the incarnation. So an incarnation that the archive lacks has acknowledged no write, and either group may win. A recovery now counts once it has all its replicas.
- **Rejected:** a takeover by the later group. It must withdraw the splits of the adopted group, which no map can express, and that group may meanwhile have acknowledged writes and freed the later one's chunks.
- **Tests:** `TestRecoveredPartitionServesOnlyOnceTheKeyArchiveHasIt` in test/backup; `TestRestoreProceedsOnlyOnceTheKeyArchiveHasItsIncarnation` in internal/controller.
- **Cost:** one write of the archive for each restore or recovery. While the archive cannot be written, those partitions stay unavailable: a recovery copies its survivor and then waits, and a restore fails after 2 minutes. No format changes.

## What this fix left open

Release 0.4.0 archives no incarnations; the first upgraded controller leader adds them. After a recovery from an archive that is older than that, the first group to elect a leader still wins. Start the nodes with the current replicas first.
Only the rejected takeover would help, because nothing but the absent disks records that the later incarnation exists. `--allow-gap` can likewise give up the record, with the other changes after the gap.
That remainder is closed by [a later decision](permission-and-incarnations.md).
