# RESTORE-13: `returned recover` undid the deletion of a version

**Found by** an independent tester of backups: a version whose DELETE had got 204 after the restore was readable again.

**Cause.** The gateway committed nothing for a version that did not exist.

**Fix.** It now commits a tombstone at the version's noncurrent key, which a running restore respects too. The merge leaves out the noncurrent versions that a client has changed, and recovers
the others. If the deleted ID may be that of a returned current version without a [label](RESTORE-26-returned-versions.md), the object is reported, and both commands exit with 1.

**Tests.** `TestReturnedCopyOfUnknownOrderIsKeptAndReported`, `TestOnlyAClientsChangeOfAVersionHidesAReturnedOne`, `TestRestoreUndoesNoRequestThatFollowsItsStart`.

**Cost.** Deleting an absent version takes one more read and a commit.

**Rejected.** Counting the tombstone as a change of the whole object passes the script, but drops the object's other returned versions without an error.

**Missed trigger.** An independent tester of recovery deleted the only restored version by its ID, and the merge dropped a newer returned one with exit status 0. So did a deletion
that made an older version current. The merge by ID of RESTORE-26 recovers both (`TestChangeOfOneVersionHidesNoOtherReturnedVersion`).

**Missed trigger.** An independent tester of the merge deleted the only version by its ID under release 0.4.0, and wrote the object after the restore. The deleted version stayed readable,
because that release left no tombstone under the ID of a current version. The merge now reports a version that may be the backup's and of which the replica has no entry, if the replica
has such a deletion or a newer current version (`TestVersionsThatChangedOnBothSidesAreMerged`).
