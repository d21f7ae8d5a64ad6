// Package returned keeps the replicas that came back after their partition was re-created
// or recovered, and copies their newer objects into the current partition.
//
// The replicas of a node share one index, so such a replica cannot stay beside its successor.
// It becomes a file with an export stream, which can neither vote nor delete a chunk.
//
// # Sweeps
//
// A restored or recovered partition cannot tell which chunks its lost replicas refer to. So no sweep deletes chunks of
// its users, except erased ones, until you have run `discard --missing` and no returned replica is left. Until then
// the partition also keeps its tombstones, the uploads that a survivor had open, and the chunks of the versions and
// parts that it began with, because a missing replica may have renamed or completed them. `status` counts such
// partitions under `Missing replicas`, and the alert `ShredstoreSweepsSuspended` fires after 12 hours. Objects that
// were written since are freed when they are deleted.
//
// # Order of a merge
//
// `recover` orders all requests by their stamps (`internal/api/storageapi`): a later incarnation's come last. The
// result is the same in whichever order the disks return, and a replica that returns after a newer one was recovered
// or discarded undoes no deletion. The comparison of `discard` and `export` stores what that needs, and changes no
// object. If `--force` loses anything, it compares a second time to record that.
//
//   - Versions are merged by ID, so after a later write to a versioned object the returned ones become noncurrent.
//   - Only a client's request, or `restore --overwrite`, counts as a later write or deletion. An expiry, a repair,
//     `damage delete` and a restore that adds a missing object do not. Such a restore undoes only the deletions that
//     the partition had. A version whose deletion it undoes takes that deletion's position in the order, and the
//     object's other versions keep theirs.
//   - A bucket's lifecycle rules apply to the objects of both sides. If `recover` leaves settings with other rules or
//     another versioning state, no version that it merges into that bucket expires within 7 days, so set them again by
//     then.
//   - A single replica may lack the request that relaxed a rule. So no version that it adds expires within 7 days, and
//     if it changes a bucket's rules or versioning state, no version of that bucket does. Merge a second replica or
//     correct the rules by then. The same holds for a majority, if its partition was lost again before it returned.
//     After `key-service recover` or a restore by release 0.5.0, the controller assumes so.
//   - A replica with newer rules undoes the expiries of the older ones, however late it returns: of the versions that
//     it has, and of those that had the 7 days. Until `discard --missing`, the latter stay on disk after their expiry,
//     hidden from clients.
//   - A single replica may be a deposed leader, whose unacknowledged requests then take effect.
//
// # Objects that a merge leaves
//
// The commands need cluster version 5. `recover` merges what it can, and then exits with 1 and counts the objects that
// it has left, which `discard` refuses to lose:
//
//   - An object with a lost or unavailable chunk: It cannot be read, although `recover` waits 15 s for a returned disk
//     to be recognized. A renamed object gets the restored chunks of its old name, even if that has been deleted
//     since.
//   - The writes in a retired store that does not open, or in a replica whose file has no space: The message names the
//     node. Repair it, or give them up with `discard --missing`.
//   - Bucket settings that were changed on both sides: They are encrypted as one value. Set them again.
//   - A version that was tagged after the restore, and that the replica had replaced or deleted: Either result would
//     undo a request.
//   - Returned versions of an object that was then written or deleted without versioning, or whose later delete marker
//     has expired: Only a gateway can write the version or marker that would have to hide them.
//   - A write that precedes a damaged or partial backup, unless the replica has all of that backup's entries: It may
//     have been deleted since. Bring back a second replica.
//   - A write that the partition lacks, once that has purged tombstones after `discard --missing`, or was restored
//     from a backup made after it: Likewise.
//   - A write to an object whose later changes `discard --force` has lost: Likewise.
//   - What differs in a diverged replica, or after a restore from a backup of release 0.2.0: The logs do not compare.
//
// Releases up to 0.5.0 stored no stamps, so more is left if one of them wrote both the replica and the restored or
// recovered partition:
//
//   - An object that both sides have changed, or that has a version which the replica may have deleted without a
//     trace: A record does not show whether it was written, tagged or only moved.
//   - What differs in a deposed leader, or after `partition recover` from a survivor of an earlier term: The same log
//     index can name two entries.
//   - Existing objects that differ between a single replica and a backup of release 0.4.0: That backup may be the
//     newer.
//   - After a restore below cluster version 3, all but the objects that two replicas return and the partition lacks:
//     That restore did not record its source.
//
// After `discard --missing` the partition forgets which versions clients have deleted. A restore that then adds an
// object is a later write of all its versions, so a replica that still returns deletes none of them.
//
// Releases up to 0.4.0 stored nothing for the deletion, by its ID, of a version that the partition lacked. `recover`
// adds such a version again, so repeat those deletions afterwards.
//
// # Exports
//
// `export` saves each left version that the cluster lacks as a file. `records.jsonl` has a line for each, and for each
// delete marker, each deletion of a version that the cluster still has, and the bucket settings. A gateway decrypts
// them, so erased users are left out, and the access key needs `admin`, `hold` and `read`. The files are plaintext,
// and no erasure reaches them. A deletion whose tombstone the replica has purged has no line. Beyond 256 left objects
// it may also save what the replicas have of their neighbors. Repeat what you need with any S3 client, and then run
// `discard --force`.
package returned
