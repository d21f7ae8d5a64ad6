# RESTORE-1: a restore undid requests that were acknowledged while it ran

**Found by** an independent tester of storage: 16 of 20 PUTs and 14 of 20 DELETEs were undone, and after a leader change objects were restored twice. The manual had allowed it.

**Cause.** An import's commit required only that the object was absent, or nothing.

**Fix.** The job first stores each partition's applied index. The leader skips an object that a client has changed after it, which its index and tombstones show, and commits under
`NewUnchangedCondition`, which covers the time between that check and the commit. The restore's own write is such a change, so a resumed job writes nothing twice. If the tombstones since
the start have been purged, the object is left and the job exits with 1.

**Tests.** `TestRestoreUndoesNoRequestThatFollowsItsStart`, `TestUnchangedConditionNoticesEveryChangeOfAVersion`, and the model's step "send requests during the restore of a user".

**Cost.** Cluster version 4. A partition that has been the target of a restore writes one more index entry with each deletion from then on, and keeps at most 16 of them for each user.
Every partition of the selection must answer before any is restored.

**Rejected.** A condition on tombstones: each replica purges its own, so the replicas would decide differently.

**Regression.** An independent tester of recovery found that deleting an absent version ID during a restore made it skip the whole object, with exit status 0 (20 of 20 notes). The job now
leaves out the deleted IDs and restores the other versions, by their [labels](RESTORE-26-returned-versions.md) (`TestDeletionOfOneVersionDuringARestoreSkipsNoOther`). It reports the object and exits
with 1 if the current version has no label, if the object exceeds one commit, or if `--overwrite` meets both a deletion by ID and a write (`TestImportReportsVersionsThatItSkipsForADeletedVersionID`).
A first attempt compared the numbers of versions and deleted IDs, which missed the deletion of an ID that the backup lacked.

**Remainder.** An independent tester of the merge found that a restore reports each object that a client has both written and deleted by version ID since its start.
The message advises a second run, and now says that with `--overwrite` this replaces those writes.
