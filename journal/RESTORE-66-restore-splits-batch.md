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

No other algorithm can do better under the manual's rules. After a rename of A to B, a state without a split has only A or only B. Only B omits an object that is in the backup and missing now, which is the loss above.
Only A deletes an acknowledged write that the backup lacks, and to which later writes may refer. That is `--rollback`, which the operator can choose, and which reverts those later writes too.
