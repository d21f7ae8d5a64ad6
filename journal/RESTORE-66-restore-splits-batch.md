# RESTORE-66: a restore or a merge can split a batch

A batch deletes a note and updates an index. A restore then adds the missing note and keeps the index, which is a state that never existed. A merge does the same when it must leave one object of a batch.
Neither loses a write: the restore does what it was asked, and the merge exits with 1 and keeps the left object for `export`. Each of these options fails on a counterexample; a fifth, for renames, was built.

| Option | Counterexample |
|---|---|
| Decide for all objects with one stamp together | A record keeps only its last stamp. After the batch, a PUT of the index and a purge of the tombstone give exactly the records that separate requests give. No algorithm can tell the two histories apart. |
| Store each batch's members for as long as any backup lasts | The restore must then revert the index, although it promises to keep existing objects, or omit the note that the operator has asked for. Later batches that share the index extend this to the whole bucket. |
| Leave all of a batch in a merge if one object is left | The leaving is transitive in the same way, so one lost photo would withhold all of a user's acknowledged writes. It also misses the members that were overwritten. |
| Refuse to restore a user who has run a batch since the backup | Such a user could never get a deleted object back. |

A merge that leaves nothing yields the replay of all requests, and so whole batches. So does the restore of a lost partition, because a backup has all of a batch or none of it.

## The attempt for renames

`experiments/restorerenames/rename-origin.patch` gives a version an identity that survives renames: a hash of its first object ID and date, which a rename stores in the write attributes.
It needs neither a key nor a tombstone, and covers small objects, which have no blob to share. A restore scans the user's current versions, and skips an object whose identity one of them has.

The patch includes `TestRestoreAfterARename`. Its backup has `note` and `photo`, and each case ran once in the simulation:

| Between the backup and the restore | Without the patch | With it |
|---|---|---|
| Rename the note, or the photo | Both names | The new name |
| Rename the note twice | The first and the last name | The last name |
| Rename the note, and delete the new name | The old name | The old name |
| Rename the note; restore with `--overwrite` | Both names | Both names |
| A batch deletes the note and puts an index | Both | Both |
| Rename the photo into `trash/`, which a rule expires after the restore | The photo is restored | **The restore succeeds, and the photo is then lost** |

The last row rejects it. Moving to the trash is the manual's own example of a rename, and a restore is how an operator undoes a mistaken move. The patch turns a duplicate into a loss after a successful restore.
Skipping only destinations without an expiry would not help, because an app may empty its trash itself. The patch also stores up to 10 bytes for each renamed version, and scans a user's index once for each imported photo.

After a rename of A to B, a state without a split has only A or only B. Only A is `--rollback`. Only B omits an object that is in the backup and missing now, so that restore must not report success.

## The fix for restores

Every option above assumed that the restore ends with 0. It now leaves the objects that it cannot restore without a split, counts them, and exits with 1. The operator then has `--rollback`, or `--split-batches` for the former result.

- **Cause:** nothing remembered which objects one batch had changed.
- **Fix:** a batch or rename that changes several objects adds one record for each, whose key names the set and the member. They have the form of a token's record, so backups, merges and expiry handle them already.
  A restore compares these records with the backup's by their ciphertext, which needs no clock and no tombstone. It joins the batches that differ by their common objects, and changes such a group only if all of it ends up as in the backup.
- Member records expire after 40 days. One permanent record for each user shows whether any batch has followed an older backup, and all objects are then one group.
- **A wrong guess:** the first version joined batches only by objects that differ from the backup. After renames from A to B to C, B is absent on both sides, so A returned beside C.
- **Tests:** `TestRestoreUndoesWholeBatchesOrNone` with 16 cases, `TestRestoreAppliesNoPartOfALostBatch`, `TestBatchWhoseMemberRecordsMayHaveExpiredPinsAllObjects`, and the model's step "rename an object".
- **Cost:** none for a plain write or a batch that changes one object. A batch of N objects writes N + 1 more records without contents. N of them stay for 40 days, outside the quota, and a listing scans past them. A batch with the same objects overwrites them.
  A restore reads one more index entry for each user. If the user has run a batch, it also scans that user, and reads the backup's records twice.
  An app that saves each note with a shared index gets a deleted note back only with one of the two flags.

| Rejected | Reason |
|---|---|
| Only the permanent record | One rename would block the restore of every other object of that user. |
| A flag in the tombstone and in the record | A later PUT must carry it over, which changes the plain write path. It cannot tell that a whole batch of deletions may be undone. |

## What remains

- **A merge that leaves an object** still applies the rest of its batch: `TestKnownIssueMergeAppliesABatchWithoutItsLostPhoto` is expected to fail. If the photo's chunks are lost, no state has the whole batch, and the only one without a part lacks the acknowledged index too,
  and every later batch that shares it. Withholding those is possible with the new records, and was not built: it turns one lost photo into many withheld writes. The merge exits with 1 and names the object.
- Batches from before cluster version 6 have no records, and the restore of a backup of release 0.2.0 reads none.
- Only batches that one of the backup and the cluster lacks are compared. If a rollback has undone a rename, a restore from a backup after that rename adds the new name beside the old one.
