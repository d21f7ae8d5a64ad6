# RESTORE-14: a replica was not kept after a pause, or after a restore below cluster version 3

**Found by** a review of the code and an independent tester of operations.

**Symptom.** A node that had been paused deleted its replicas of restored partitions. So did a disk that returned after a restore at cluster version 2. `partition returned recover` exited with 0.

**Cause.** The agent skipped its check for a replica that had been a member since the start. Incarnations from below version 3 all have the order of the original group.

**Fix.** Every deletion goes through `assessCopies` ([DISK-12](DISK-12-disks-after-empty-mounts.md)), at any cluster version. It recognizes an old restore by the 1,024 replica generations that it skipped.
So `--discard-minority` now keeps the survivors as returned replicas too.

**Test.** `TestRunningReplicaIsKeptWhenARestoreReplacesIt`, `TestCopyIsRedundantOnlyIfARunningMajorityHasItsEntries`.

**Cost.** The survivors of `--discard-minority` take space until they are discarded.

**Recovery.** A restore below version 3 does not record its source. If it was the partition's only one and a majority has returned, the newest replica has all that the backup had.
`recover` then adds each object of which the partition has neither a record nor a tombstone (`TestReturnedCopyIsNewerOnlyWithProof`). The tester's script passes if it returns two disks.
With its single disk it still fails: that replica may lag behind the backup and hold an object that was deleted before it, so `recover` keeps both copies and exits with 1 (the case in test/knownissues). Refusing restores below version 3 was rejected:
a cluster that is recovered from an old key archive may need one, and it would not help partitions that are already restored.

**A regression of this fix**, found by an independent tester of disks. After `--discard-minority`, a survivor whose disk was 72% full stayed down. It exported all replicas before it removed
any, and ENOSPC closed the store. It now removes those that it has saved, keeps the others stopped, and retries after 5 s, doubling up to 10 minutes
(`TestStoreStaysOpenWhenAnExportHasNoSpace`). The tester's script passed with a disk that was 67% full. A replica whose export never fits keeps its partition's new replica off that node
until an operator frees space, and each attempt fills the disk briefly.

**Export.** No merge of the single disk is possible: a restore below version 3 recorded no source, so an object that was deleted before the backup and one that was written after it look the same.
`partition returned export` now saves such objects for the operator. With the tester's single disk it saved the acknowledged object; `TestExportSavesOnlyTheReturnedObjectsThatHaveNoOrder` is the test.
The tester's script still fails, because it expects the object in the cluster.

**Since only 0.5.0 may run beside this release,** no restore below version 3 can start, and the script fails in its setup, a rolling upgrade from 0.3.0. With 0.5.0 as its earlier release it passes.
