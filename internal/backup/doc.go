// Package backup writes, verifies, restores and prunes data backups, which hold
// only ciphertext.
//
// A backup is a manifest and the files that it names, which package layers handles or,
// for backups of cluster version 1, package chains. A Coordinator on the controller
// leader runs each job by giving tasks to the Worker of each storage node.
//
// # Jobs
//
//   - A job continues if its command is interrupted. `status` shows its phase, the share of users that are done and
//     the bytes transferred.
//   - It resumes after a storage node or the controller leader fails, and repeats at most about five minutes of each
//     partition's work, or one user's.
//   - A restore fails if a partition is unavailable for two minutes, and a backup is then partial. A backup fails if a
//     restore re-creates a partition that it is copying.
//   - `backup cancel [JOB]` ends a running or waiting job, and returns once the job can write nothing more to the
//     cluster.
//   - The backup after a failed or canceled one continues its work. After a scheduled backup is canceled, the next
//     starts in the next interval.
//   - Two jobs of one kind run one after the other, and a prune runs alone. A prune that still waits is canceled if it
//     would delay a backup or a restore.
//
// # Partial and incomplete backups
//
// If no replica has an intact copy of an object, the backup keeps the copy that an earlier one has. Otherwise it
// leaves the object out, or only the version if that is noncurrent, and tries again the next time. The backup is then
// listed as incomplete: `status` says so, and `ShredstoreBackupOmitsObjects` fires. `backup create` exits with 1 if
// its backup is the first to omit an object, and otherwise warns. The job has no `error`, but counts `damaged_objects`
// and, among those, `previously_omitted_objects`. A restore that reads such a user exits with 1. `damage list` names
// such objects.
//
// A partition or blob that is unavailable costs only itself. The backup waits two minutes for the first one and 10 s
// for each later one, and then carries over the previous copy of those users. Such a backup is partial:
//
//   - `backup create` exits with 1, the alert `ShredstoreBackupFailed` fires, and the schedule tries again in an hour.
//   - `backup list` shows what was unavailable and how old its copies may be. A restore of those users prints the
//     same.
//   - A restore fails for a range of users that has no previous copy.
//   - A user whose previous copy is not complete, or whose changes exceed 16 MiB, is copied with the unavailable records
//     stored as lost. So no backup splits a batch, and a long outage does not leave a user's other writes unprotected.
//   - No prune deletes the newest complete backup, not even with `--keep-last`.
//
// If no partition can be copied, no backup is written. After `key-service recover`, a volume that no disk has reported
// counts as unavailable until its objects are restored or deleted.
//
// # Restore points
//
// Each round of the continuous backup copies what has changed, and ends with a restore point. No write, receipt or
// truncation of a log waits for it, and a round without changes writes nothing. A time never selects a backup of
// release 0.5.0 or earlier, whose end is unknown.
//
// layers.Entry.GetCompleteness is the one definition of the time before which a copy has every write.
//
//   - The repository is unreachable: That time has no restore points, and the next round catches up. It first reads
//     back the new files, since a copy of the repository may have been mounted.
//   - The key archive lags or is unreachable: Restore points continue, and protect against the loss of storage nodes.
//     The recovery point in `status` waits for the archive.
//   - A partition is unavailable, or takes over 30 s: The restore point has its earlier state, and is partial. No
//     prune deletes the files since then. A new leader of the partition takes over from a task that has run for 20 s.
//   - A user's new chunks are not copied within 10 s (two thirds of the interval if they exceed 256 MiB), or one is
//     unavailable: The same holds for that user alone. After 20 rounds an unavailable object is stored as damaged, so
//     that the others are protected again. Each round retries it, and it holds back the recovery point.
//   - The cluster has no intact copy of a new object: It is stored as damaged, retried, and counted in `status`.
//   - No backup exists, a restore or a recovery has replaced a partition or the controller, a partition has purged
//     deletions since its last round, or the repository was moved: The leader of each affected partition writes a
//     rebase, and its users have no new restore points until that ends. Below cluster version 6 they wait for a backup.
//   - The newest backup is partial: An intact chain stays on its earlier base. Any other gets a rebase once the
//     missing chunks are available.
//   - A file of a round is damaged: The restore points from that round on are damaged for its users, until a job or
//     the leader's background check finds that, and a rebase follows. A restore exits with 1 and names the file, whose
//     name has the round's time: choose an earlier time.
//
// A rollback writes only the objects that differ. It keeps bucket settings, open uploads and the tokens of batches.
// An object that is due for expiry counts as different. A user is skipped if the undo point could not bring back a change.
//
// # Pruning
//
// A prune deletes a file only if it has read everything that the kept backups need, and the file is not among it. It
// deletes nothing if the manifest of a kept backup, or of one that may be the newest complete one, is unreadable, if
// the newest and oldest kept backups have missing or damaged files (by age: unless the newest expired one lacks the
// same files), or if the repository lacks the newest backup. A listing does not count as proof that a backup is gone:
// the prune also requests the manifest of each backup that a recent job, the newest manifest or an unneeded file
// names. If the repository denies a deletion, the prune keeps that file, or all files of that manifest, deletes the
// rest, and fails. `--keep-last` is refused while a damaged file awaits its replacement, or if each kept backup lacks
// more damaged objects than a deleted one. A prune by age keeps the backups that may fill a lost span of the newest.
//
// If the repository is full and `--keep-last` expires no backup, the prune keeps only the newest restore point, and of the
// blobs that rounds have copied only those which that or a backup needs. Each partition then gets a rebase.
//
// With daily backups, a deleted photo leaves the repository with the last backup that has it. A deleted note or photo
// record leaves within the retention plus 13 days, because each partition's records are written in full every 12 days.
// That also happens after 24 backups, or when their files reach twice the size of the live records.
//
// A key node deletes a file only after two storage nodes have found that no backup needs it. In a bucket with
// versioning it deletes every version by its ID. Under object lock it hides a locked file behind a delete marker, and
// the first prune after the end of the lock deletes it.
//
// # Verification
//
// In a bucket, a rolling verification covers at least a thirtieth of the users each day. It compares each of their
// files with the size and the MD5 that the bucket lists, and reads a sample within the budget, starting with those
// that differ. Only the sample shows the decay of a stored file, or damage in a bucket with SSE-KMS or in a file of
// release 0.5.0 or earlier; to read every file monthly, set the budget to a thirtieth of the repository. It skips
// restore points.
//
// The budget is an estimate from the share of storage IDs, so one very large user can exceed it. `--decrypt` fails if
// a user has no key and was not erased. After a key service recovery it reports the number of such users instead,
// which must not grow afterwards.
//
// A file is damaged if it is missing, is archived, or fails its checksum. It is also damaged after 20 s of denials,
// resets or server errors, while the repository answers for its directory and for the marker file. Throttling never
// counts, except for MinIO's `SlowDownRead`, which also reports a bad checksum. Any job that finds a damaged file
// names it, as does `status`. The next backup replaces it, and the schedule starts one within an hour, or in the next
// interval if its last backup was such a repair too. The same holds if the newest backup vanishes: the controller
// looks for its manifest every 3 s. The listing of each prune also finds the files that are missing, have the wrong
// size, or are archived in the class `GLACIER` or `DEEP_ARCHIVE`. A backup begins with such a listing too, unless it
// is a scheduled one after a prune. A listing shows no other damage, so only a verification or a restore finds it.
//
// Each item gives the effect of a damaged file, and then its replacement.
//
//   - Blob: That object cannot be restored. The file is copied again, which repairs every backup. If the object has
//     been deleted since, the older backups lack it.
//   - Records: The objects in the damaged block of 128 KiB cannot be restored, or those in the whole file of 4 MiB if
//     its end is damaged. Nor can the unchanged objects of earlier backups that lie between them, since the block may
//     have replaced those. The versions that later backups wrote are restored, except with `--overwrite`. The new
//     backup writes the records of that file's users again. Older backups stay damaged.
//   - Catalog: Nothing is lost. As for records.
//   - One copy of an index or a manifest: Nothing is lost. It is copied from the other.
//
// A rolling verification fails for as long as any kept backup is damaged. `backup create --full` writes every record
// again and reads back every blob.
//
// # The start of a restore
//
// A restore starts by recording a position in the log of each partition. The cluster accepts the job only after that,
// so a restore that `status` lists undoes no further request, even while it waits for another job. Until then no job
// exists and nothing has changed: the submission gets 503 `JobNotAccepted` with the reason, and the command repeats it
// for two minutes.
//
//   - A partition of its users does not answer: The restore is accepted once the partition does.
//   - With `--all`, a partition has no majority: The restore is accepted, since it may have to re-create that
//     partition. If the partition returns instead, the job restores nothing and fails: run it again.
//   - It has `--overwrite`, and an unfinished restore writes to the same users from another backup or from returned
//     replicas: The restore is accepted after that one, whose objects it could not tell from new writes.
//   - An unfinished restore may re-create or fill a partition of its users: The restore is accepted after that one.
//
// `--lost-only` and `--dry-run` replace nothing, and are accepted at once. Below cluster version 5 only the controller
// leader has the positions until the job saves its progress, and the next leader or one of release 0.5.0 reads later
// ones. Until then `status` and the command say `not started in every partition`, and the job's `progress` has `"starting": true`.
//
// # Lost chunks
//
// Every restore also looks up the chunks of its users' existing versions, held ones included. Where no replica has a
// chunk intact, or none that has it answers for 10 s, the restore copies that blob from the backup to other volumes.
// The version keeps its ID, ETag and times.
//
// If only records were lost, the restore adopts the chunks in the volumes instead of copying them. It then reads only
// the records from the repository, and needs no free blob space. Each replica reads its own chunks once to verify
// them. A blob is copied if no majority of its volume has it, or answers within 15 s, and sometimes a held copy that
// shares its chunks with another version.
//
// Backups of release 0.3.0 do not say where their chunks were, so a restore of lost partitions first searches the
// volumes for them. A restore that has to copy blobs fails once the blob disks have been full for a minute.
//
// # Lost partitions
//
// The restore re-creates each partition whose replicas are all lost, fences every erased user, and fills the
// partitions from the backup.
//
//   - Each user is served as soon as all of that user's objects are restored. A request for any other user gets 503
//     `SlowDown`, and that user is restored next. Such users have a second `--backup-bytes-per-second` on each node,
//     and the other reads yield to them.
//   - The leader of a partition reads only records. Each photo is read by a node of the volume that receives it, so
//     the restore gets faster with every blob node. If that node cannot read the repository, the leader does.
//   - The partition itself records its backup and which users are done. That survives a cancellation, a failure of the
//     repository and `key-service recover`: the other users get 503 until you repeat the command, which continues the
//     work. Meanwhile `partition list` shows `restoring`, every backup is partial, a restore of single users is
//     refused, the partition does not split, and it frees no expired object.
//   - The partitions finish together, at the end of the job. Until then a restore from another backup starts every
//     user afresh, except those who have written since. It leaves those as they are, names their ranges, and exits
//     with 1.
//   - A user's intact objects are served even if the backup was damaged. A partition stays unfinished if both copies
//     of an index are damaged: restore an earlier backup then.
//
// A restore that started below cluster version 3 serves no user of a partition until it ends, and must be run again
// after `key-service recover`.
//
// # Lost spans
//
// A version whose blob file was damaged is listed, gets 503, and is repaired like any other with lost chunks. To get
// its earlier content instead, run `damage delete` for it and restore an earlier backup. Where records were
// unreadable, the partition keeps a lost span of object IDs. These requests then get 503:
//
//   - Those that read a name or version that is absent within a span, as a versioned or conditional write does. IDs
//     are keyed hashes, so that includes some names that never existed.
//   - The user's listings and `hold export`.
//   - All writes and settings requests, if the span may have held the bucket's settings. Seven days later reads do
//     too, because the lifecycle rules are unknown.
//
// A user who signed up after the backup gets no span. A backup of release 0.4.0 or earlier does not record its users,
// so those who signed up between it and the upgrade to 0.6.0 can get one.
//
// `damage list` shows such a user with an object ID of 32 zeros. Later backups keep the spans. Any of these removes
// them:
//
//   - `backup restore ID --range RANGES`, or `--user`: Adds the objects, older versions and settings from an earlier
//     backup, or from the same one once its files are readable. It adds no version whose deletion the damaged backup's
//     intact files prove, so do not prune that backup first. Each deletion is in two files until its layer is
//     rewritten. Without either, a deleted version looks like a lost one and is added, so the command lists the
//     versions that it adds to existing objects. An earlier backup that has nothing of a user leaves that user's
//     spans. A versioned object stays in the span if a current version of it was written below cluster version 4,
//     because that version's ID is encrypted. So does an unversioned object that was overwritten between the two
//     backups below that version: `damage delete` then ends the span, and keeps the object.
//   - `partition returned recover`: Takes them from a returned replica.
//   - `damage delete USER 00000000000000000000000000000000`: Accepts the loss. Lost settings become the defaults, so
//     set them again.
//
// # Authenticity
//
// The key service authenticates each manifest with a secret that no storage node or gateway has, and that survives a
// recovery. The manifest covers every other file through SHA-256. So write access to the repository is enough to
// delete or damage backups, but not to alter one or to plant one. A storage node is trusted for the partitions that it
// leads, and for what it reports of the repository.
package backup
