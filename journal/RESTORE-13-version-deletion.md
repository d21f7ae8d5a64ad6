# RESTORE-13: `returned recover` undid the deletion of a version

**Found by** an independent tester of backups: a version whose DELETE had got 204 after the restore was readable again.

**Cause.** The gateway committed nothing for a version that did not exist.

**Fix.** It now commits a tombstone at the version's noncurrent key, which a running restore respects too. The merge leaves out the noncurrent versions that a client has changed, and recovers
the others. If the deleted ID is not among the returned noncurrent ones, it may be that of the returned current version, which is encrypted: the object is then reported, and both commands exit with 1.

**Tests.** `TestReturnedCopyOfUnknownOrderIsKeptAndReported`, `TestOnlyAClientsChangeOfAVersionHidesAReturnedOne`, `TestRestoreUndoesNoRequestThatFollowsItsStart`.

**Cost.** Deleting an absent version takes one more read and a commit.

**Rejected.** Counting the tombstone as a change of the whole object passes the script, but drops the object's other returned versions without an error.

**Missed trigger.** An independent tester of recovery deleted the only restored version by its ID, and the merge dropped a newer returned one with exit status 0. If the current version's key is
deleted and the returned copy has more versions than the partition has changed keys, the object is now reported (`TestDeletionOfTheCurrentVersionHidesNoOtherReturnedVersion`).
A deletion that makes an older version current cannot be told from a write, and still supersedes the returned copy.
