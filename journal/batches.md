# Atomic batches and RenameObject

## Problem

A note and its index could not be saved together, and moving a photo to the trash copied every chunk. A commit could already change
several records of one user under conditions, so the open questions were snapshots, tokens and shared chunks. The options below were compared
by reasoning and by tests; only the chosen design was measured.

## Snapshots for batches that only read

| Option | Result |
|---|---|
| Read twice and compare revisions | Wrong. An absent record has no revision, so an object that is renamed back and forth can be absent under both names in both passes. |
| A commit with only conditions | Right, but each screen of thumbnails costs a log sync, and a busy writer can starve it. |
| A new storage method for several keys | One round trip, but 100 values can exceed one reply, and it would need its own handling of damage and lost spans. |
| Position, reads, then a scan of the changes (chosen) | Three round trips and no write. The scan returns the newer records, so a busy writer causes no retry unless its changes of the batch's own objects exceed a page. At first the scan covered the whole user, and 4 MiB of other writes per attempt starved the batch. |

A batch that writes needs none of this, because its commit checks the revisions. Its refusals do: two attempts with one token can
interleave so that the second reads the token before the first commits, and the renamed source after it.

## Tokens

| Option | Result |
|---|---|
| The sessions of the storage client | They end with the gateway, and a retry usually goes to another. |
| The token inside the written versions | A later overwrite or a batch of deletions leaves nothing to find. |
| A new kind of record | Listings, restores, merges, the feed and the test for an empty bucket would each have to learn to skip it. |
| A record in the form of a part without an upload (chosen) | All of those already skip parts, and a part already expires at a fixed time. |

The record holds the encoded response, because a retry must see the gets of the first attempt.

## Shared chunks

With versioning, the source could have lost its version, which would have kept one record for each upload. Versioning promises that no request without a
version ID removes a version, so the source keeps it, and two records refer to one upload. The search for dead uploads already skipped any that a record refers to. Two other places assumed one owner:

- The purge of tombstones kept only those of the owners of dead uploads. If the owner was deleted while an older version still referred to the upload,
  its tombstone could go, and the chunks would have stayed for good. It now keeps the tombstone of every owner.
- A re-created partition freed the chunks of a deleted object at once, although a missing replica may have renamed that object. It now keeps them as it keeps those of parts.
  The first fix compared the revision of the upload's entry with the end of the restore. A rename, a change of tags or a new version raises that revision, and a hold or an
  expiry clears the owner, so the chunks were still freed. Keeping the old revision was no option, because incremental snapshots and deletion stamps depend on it. The entry
  now gets a permanent flag at its first change. The first simulation test had lost the blob directories with the records, so the restore had copied the chunks, and the test could not fail.

## Renames in a returned replica

The merge of a returned replica treats each object alone. With the original chunks lost, it deleted the source of a rename, which had the only copy, and left the destination as unreadable.
The first fix remembered the blobs of the replaced records and retried the unreadable objects with them. The simulation refuted it: the leader changed between the two steps, and the next
attempt no longer found the source. The merge now defers each object that loses a blob until the possible destinations are stored.

## Measurements

`BenchmarkBatches` in `test/gateway`, three runs on a machine that other work overloaded. The CPU time is that of the gateways and storage nodes, idle work included.

| Request | CPU time | Duration |
|---|---|---|
| 100 objects of 8 KiB in one batch | 18 to 19 ms | 34 to 39 ms |
| The same in sequential GETs | 59 to 68 ms | 121 to 130 ms |
| RenameObject of 40 MiB | 2.3 to 2.7 ms | 3.2 to 4.1 ms |
| CopyObject of 40 MiB | 571 to 602 ms | 242 to 286 ms |

## What an independent tester found

- A restored partition freed the chunks of a photo that a lost replica had renamed, once a client had tagged or renamed the old name and deleted it. An upload now keeps the flag `IsInherited`.
- With the blob disks lost too, `partition returned recover` repeated the deletion of the old name and left out the new one. It now merges destinations first, with the restored chunks of their sources.
- A reading batch starved behind writes to other keys. Its scan for changes now selects its own keys.

## Renames without an order

Three cases remained with lost blob disks: a client removed the old name after the restore, the deferred records exceeded 256 MiB, or the merge was interrupted in a chain of renames. All had one cause: the merge found the restored copy only through a record that it was about to replace.

| Option | Result |
|---|---|
| Sort the deferred objects topologically | A cycle has no such order, and a deleted source has no record. |
| Store the blob's ID in the entry of its upload | A change of format, and the extents would be needed too. |
| Ask the volumes (chosen) | Chunk headers have the blob's ID, and restores of old backups already search by it. The partition keeps inherited chunks after their record is gone, so no order is needed, and the queue of 169 lines is deleted. |

The search runs once for each task, and only after a chunk was unreadable. Copies by a repair or a merge are now inherited too. If every copy is unreadable, the old name is now deleted, where it used to stay unreadable; the new one is reported as left.
That restores and merges decide for each object is [RESTORE-66](RESTORE-66-restore-splits-batch.md).

## A reading batch whose own objects change

The scan for changes now omits noncurrent versions, of which a writer can make any number, and its page may have 20 MiB. That holds 200 records with bodies of 64 KiB. Continuing on a second page would not give one snapshot.
Before, the batch in `TestReadingBatchEndsWhileAllOfItsObjectsChange` had no answer after 12 round trips. Only the part lists of very large multipart objects could still fill the page, if all of them changed during every attempt.
