# RESTORE-66: a restore or a merge can split a batch

A batch deletes a note and updates an index. A restore then adds the missing note and keeps the index, which is a state that never existed. A merge does the same when it must leave one object of a batch.
Neither loses a write: the restore does what it was asked, and the merge exits with 1 and keeps the left object for `export`. No option was built, because each fails on a counterexample.

| Option | Counterexample |
|---|---|
| Decide for all objects with one stamp together | A record keeps only its last stamp. After the batch, a PUT of the index and a purge of the tombstone give exactly the records that separate requests give. No algorithm can tell the two histories apart. |
| Store each batch's members for as long as any backup lasts | The restore must then revert the index, although it promises to keep existing objects, or omit the note that the operator has asked for. Later batches that share the index extend this to the whole bucket. |
| Leave all of a batch in a merge if one object is left | The leaving is transitive in the same way, so one lost photo would withhold all of a user's acknowledged writes. It also misses the members that were overwritten. |
| Refuse to restore a user who has run a batch since the backup | Such a user could never get a deleted object back. |

A merge that leaves nothing yields the replay of all requests, and so whole batches. So does the restore of a lost partition, because a backup has all of a batch or none of it.
