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

## The attempt with batch records, which was reverted

Commit 0ef249bd let a restore leave the objects that it could not restore without a split, count them, and exit with 1. The operator then had `--rollback`, or `--split-batches` for today's result.
A batch or rename of N >= 2 objects wrote N member records for 40 days, and overwrote one permanent record of its user. They had the form of a token's record, so backups, merges and expiry needed no change.
A restore compared them with the backup's, joined the batches that differed by their common objects, and changed a group only if all of it ended up as in the backup.

It passed 16 cases in the simulation and the model test, which however passed `--split-batches` to most restores after a batch. Its first version joined batches only by objects that differ from the backup, so after renames from A to B to C, A returned beside C.
An independent tester of restores then found three bugs on real processes:

| Bug | Cause | Test |
|---|---|---|
| After a restore had undone a batch, plain changes of its objects made later restores exit with 1 and omit a deleted note. 4 of 4 runs. | An import only adds records of that form, so the undone batch counted for 40 days. | `TestUndoneBatchBlocksNoLaterRestore` |
| While the app kept saving notes, `--overwrite` and `--rollback` split an earlier batch and exited with 0. 3 of 3 runs. | The plan expected to revert the index, but an import keeps every object that changes after the job's start. | `TestKnownIssueWriteDuringARestoreSplitsAnEarlierBatch`, expected to fail |
| The records grew outside the quota, and slowed every scan of the bucket. | Each new set of objects added records in the range of the user's objects, even for deletions of absent keys. | `TestBatchesLeaveOnlyTheirObjectsAndTokens` |

The tester ran 3,000 batches of 100 deletions of absent keys, in a bucket of 2 objects with 6 B, once for each build on a loaded machine:

| | Without the records | With them |
|---|---|---|
| Partition | 500 B | 44 MiB |
| Written by a backup | 492 B | 69 MiB |
| First listing after a gateway's restart | 0.06 s | 2.9 s |
| Each listing of versions or uploads | 0.03 to 0.25 s | 0.7 to 1.3 s |
| Restore | 0.3 s | 4.8 s |
| DeleteBucket | 0.4 s | 10.1 s |

After 20,000 such batches, DeleteBucket of the empty bucket got 503 in 3 of 3 attempts, where it took 0.27 s without the records.
Ignoring absent keys would not have been enough. The test saves and deletes 200 notes with a shared index, which is the manual's example, and left 804 records instead of 402. Of both, 400 are the Go client's tokens, which last 24 hours and not 40 days.
The old bug needs a restore and loses no write. The new ones burdened every user of batches, and left the new promise false, so the commit was reverted before any release had it.

A right design needs all of these, and none is built:

- **A range of its own,** which no listing, feed or DeleteBucket scans. That is a new kind of record for storage, splits, backups and merges.
- **A bound for each user,** with a summary beyond it. The summary must count all objects as one group, so an app with a shared index soon gets a deleted note back only with a flag.
- **Records that a restore reverts** in the commit that reverts their objects.
- **One commit for each group, or a pause of the user's writes.** A restore keeps later writes and commits each object alone, so a write between two of its commits splits any plan. A group can exceed the largest commit.

It would still leave merges. If a photo's chunks are lost, no state has its whole batch, and withholding the rest turns one lost photo into many withheld writes. `TestKnownIssueMergeAppliesABatchWithoutItsLostPhoto` is expected to fail.
