# RESTORE-9: repairs and expiries counted as a client's change

**Found by** independent testers of backups and of storage. After the documented chunk repair, or the expiry of an outdated copy, `returned recover` dropped the newer write and exited with 0.

**Cause.** Any new revision or tombstone stood for a client's request.

**Fix.** A commit says whether it is internal (`Commit.IsInternal`). What it writes or deletes keeps the revision of the last client's change, so an expiry neither is a change nor hides one.
`Record.IsChangedAfter` is the one test for the import, the merge and the comparison. Internal are: expiries, new expiry times, implicit delete markers, moves and repairs of chunks,
`damage delete`, a restore that adds a missing object, and the merge itself. The last was a further loss: after recovering from a lagging replica, the writes of a newer one counted as superseded.

**Tests.** `TestRepairAndExpiryNeitherAreNorHideChanges`, `TestNewerReturnedReplicaReplacesWhatAnOlderOneRecovered`, `TestOnlyAClientsChangeOfAVersionHidesAReturnedOne`.

**Cost.** A flag in commits and a varint in internal tombstones, from cluster version 4. An expiry or repair from before that version cannot be told from a request.
An expiry that only the returned replica applied is no longer repeated; the current rules decide.

**Regression.** An independent tester of recovery found that `returned recover` deleted 12 of 12 notes that a restore had brought back, because the restore was no change and the returned
tombstone counted as newer. A restored object now supersedes a returned copy that has only deletions (`TestReturnedDeletionKeepsARestoredObject`). Rejected: counting a restore over a
tombstone as a client's change, which would hide a returned write that followed the deletion.
