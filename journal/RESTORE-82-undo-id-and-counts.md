# RESTORE-82: an interrupted rollback printed no undo ID, and a resumed one undercounted

**Found by** an independent tester of restores.

**Symptom.** After SIGINT only the repeated command printed an ID, which undid nothing. A rollback of 600 objects reported 350 after restarts of the storage nodes.

**Cause.** Only the outcome of the job had the ID. A task's counts are lost with its leader, and the next attempt no longer saw the reverted objects as different.

**Fix.** A running job reports the ID from its replicated state, which is committed before the first change. A poll returns as soon as it exists, the command prints it then, and `status` and `backup cancel` print it too. The comparison counts the objects that equal the source and were written after the start, and those that were deleted since and that the undo point has.

**Test.** `TestRunningRollbackReportsItsUndoPoint`, `TestComparisonCountsWhatAnEarlierAttemptHasChanged`.

**Cost.** The job does not wait until the command has printed the ID. A command that is interrupted earlier says where to find it. If a client deletes an object that the rollback was about to delete, it counts as deleted by the rollback.
