# RESTORE-26: a write after a restore dropped the returned versions of its object

**Found by** a developer while fixing RESTORE-9. `returned recover` exited with 0, and the version got 404.

**Cause.** The merge treated all versions of an object as one unit, which any change of the current version superseded. It could do no better: the ID of a current
version was encrypted, and a record opened only under its own key, so storage could neither identify that version nor make it noncurrent.

**Fix.** The Meta of each version starts with an unencrypted `VersionLabel`: its ID, the number of changes of its tags, and which of its two keys the encryption is bound to.
The merge joins both sides by ID, repeats deletions and tags, and moves versions between the two keys. The deletion of a current version by its ID leaves a tombstone
under that ID, and `restore --overwrite` leaves a marker. This also ends the remainders of [RESTORE-1](RESTORE-1-concurrent-requests.md) and [RESTORE-13](RESTORE-13-version-deletion.md).

Both copies are kept, with exit code 1, if the returned current version has no label and its bucket may be versioned, if a null version or tags may have changed on both sides,
or if the later write sorts before a returned version.

**Tests.** `TestChangeOfOneVersionHidesNoOtherReturnedVersion`, `TestVersionsThatChangedOnBothSidesAreMerged`, `TestLabeledVersionOpensOnlyAtItsTwoKeys`, and the model's `planRecovery`.

**Cost.** From cluster version 4, one byte for each unversioned object and at least 20 for each other version. Storage nodes see the IDs of current versions, and how often tags have changed.

**Rejected.** Letting a gateway encrypt the version again: the job would need the key of every affected user, and a second commit for each object.

**Missed triggers.** An independent tester of the merge found two, both with exit code 0. The first two tests above cover them.

- Tags on the restored copy of an unversioned object counted as a write, and hid a returned overwrite. They hid a returned deletion too. Both are now reported. So is a real write
  that was then tagged or that has no label, since its record looks the same.
- Deleting the absent version `ff…f` wrote the marker of `restore --overwrite`, which hid all returned versions. That request now leaves no tombstone.

**Needless reports.** That tester also saw them for 6 of 720 objects: the replica has deleted a null version, or one tagged before the backup, and a client writes after the restore.
That write rewrites the version as noncurrent, so its record no longer shows whether a client had replaced or tagged it since the restore. Repeating the deletion could lose that change.

The merge now reads the version's label in the restored backup, as the fix of [RESTORE-35](RESTORE-35-range-revives-version.md) does, and repeats the deletion if the sequence and the number
of tag changes are the same. A null version from before versioning has no sequence there, and matches only if the bucket's settings are unchanged since the restore.
Tests: `TestReturnedDeletionOfANullOrTaggedVersionIsRepeatedBelowALaterWrite`, `TestOnlyAnUnchangedVersionMatchesItsFilledLabel`.
It costs a read of the manifest, and of each user with such a version. A repository that does not answer delays the job by 30 s, and each task that has such a version by 30 s more.

Storing the revision of the replaced record in the label was rejected: restores copy labels into other incarnations, where that revision would prove a false order.

**Remainder.** The object was still reported after `partition recover`, or if the backup was unreadable. With [stamps](stamps.md) a version keeps its write when it moves, so the merge no longer reads the backup.
`TestReturnedDeletionOfANullOrTaggedVersionIsRepeatedBelowALaterWrite` now removes the backup's files first, and the tester's script passes.
