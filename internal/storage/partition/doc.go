// Package partition is the storage role's data path. It serves the RPCs of package
// storageclient, connects each replica to its Raft group and to the engine, and runs
// the background work that reclaims, scrubs and repairs. It sees only ciphertext.
//
// A write enters at handleWrite (write.go), is proposed to the group, and returns through
// replica.Apply (replica.go) to package state. A read enters at admitCall (handlers.go)
// and is answered by serveGet (get.go) or serveScan (read.go).
//
// # Packages
//
//   - internal/api/storageapi: records, commands and messages.
//   - internal/api/storageclient: routing, batching, retries, uploads and chunk reads.
//   - internal/storage/partition: RPC handlers, replicas, splits, snapshots, repair and recovery.
//   - partition/state: the state machine. It applies committed entries, and lint keeps clocks and I/O out of it.
//   - partition/maintenance: the schedules of scrubs, of the deletion of dead blobs and of idle uploads.
//   - partition/legacy: amendments of commits from gateways of 0.5.0.
//   - partition/offline: reads a node's files for an audit.
//   - internal/storage/engine: the index, its write buffers and views, and the search for live data.
//   - engine/values: payloads in the log and in packs, and their compaction.
//   - engine/chunkfiles: blobs that earlier releases stored beside the records.
//   - engine/fileio: paced writes, checksums and temporary files.
//   - internal/api/export: the stream that snapshots and backups share; restore through Raft.
//
// # Data model
//
// A partition stores these items:
//
//   - Record: key, revision, meta (returned by scans), value, blob references, expiry time. Limit: key 16 to 64 B,
//     meta 32 KiB, value 4 MiB.
//   - Object: the records that share the first 16 key bytes; the unit of a restore.
//   - Blob: immutable chunks that one record owns. After a rename, older and retained versions may refer to them too.
//     Its reference names an upload and the volume of each run of chunks. Limit: 1,056 KiB per chunk.
//   - Config: one value per user. A commit names the revision it assumed and is refused if that has changed. Limit:
//     128 KiB.
//   - Fence: permanent; every later operation on the user fails. Only key nodes may write one.
//   - Hold: makes the partition retain the user's replaced records. Only key nodes may set or release one.
//     userStateGate says when a replica fetches the fences and holds that it may have missed or lost.
//
// A commit changes several records of one user atomically, up to 8 MiB. Its conditions (absent, present, at a
// revision, no record under a prefix) are decided when the entry is applied. A commit without conditions, blobs or
// deletions does not read the index, unless its user is held or has a usage counter (internal/gateway/objects).
//
// # Writes
//
// A client keeps four batches in flight per partition. A commit is sent at once if one of the four is free, and
// otherwise joins the next batch. The leader proposes a batch unchanged as one Raft entry, and answers once a majority
// has synced it.
//
// Each batch carries a session and a sequence number. A partition remembers the last outcome of its 2,048 most
// recently used sessions, in snapshots too, so a retry gets the first answer and changes nothing. A batch that could
// be a retry from a forgotten session is refused.
//
// The log is the only place where a value is written. Applying a put stores its address, its checksums and a copy of
// its meta in a buffer in memory. A flush sorts the buffers of all partitions into one table and ingests it into
// Pebble together with their applied indexes. After a crash, Raft replays the entries since the last flush.
//
// # Reads
//
// Every read of a record goes to the leader and checks the fence. Its reply waits until a majority has confirmed the
// leader. A client remembers the highest index it has seen of each partition and refuses a group that is behind it,
// until the controller announces a new incarnation of that partition.
//
// A client batches up to 32 record reads per partition. With 13 requests pending for each of up to ten cores, it sends
// the reads, writes and scans of all partitions together, at most 4 ms apart, so that they and their Raft messages
// share system calls. The leader starts the disk reads of a whole batch before it waits for the first.
//
// A storage node has three caches:
//
//   - Index blocks (128 MiB): Pebble's blocks.
//   - Index entries (64 MiB): the entries of records that were read. Applying a change updates them.
//   - The kernel's page cache (free memory): the index, the log and packs. Replay and scrubs drop it first, so that
//     they check the disk.
//
// The caches take memory only as they fill. A cached read still passes the confirmation, the fence and the checksum.
//
// A listing reads only the index, which has each record's meta. A scan can ask for the changes after a position,
// deletions included. The gateway uses that to keep a cached listing current.
//
// # Uploads
//
//  1. The client draws a random upload ID and chooses an open volume. It sends the opening of the upload to the
//     partition and the first chunk to the volume at the same time.
//  2. Each chunk is acknowledged by a majority of its volume. If the volume is sealed, full or without a majority,
//     the client continues in another one, and tells the partition.
//  3. The client commits the record with the manifest. The partition accepts it only while the upload is open, and an
//     upload that has ended is never opened again.
//
// The partition keeps one index entry for each upload, with every volume that the upload has tried, until the chunks
// are deleted. A write that failed may have left a copy in a volume that the manifest does not name; that copy is
// deleted together with the blob.
//
// If a gateway dies, its chunks are freed as follows:
//
//   - After the opening has arrived: the leader aborts an upload that has been idle for 15 minutes, and deletes them.
//   - After it has sent a chunk, but before the opening or the change of volume has arrived: the controller's sweep
//     reports them to the partition. That aborts an upload which it does not know, and remembers it for good, so a
//     paused gateway cannot commit it later.
//
// The sweep starts a volume every 2 s, or so often that it covers all within five days, and checks at most 500 uploads
// a second in each. A new controller leader resumes it after a minute, and it starts again a day after it has
// finished. It also frees those chunks of a lost partition that its restore has not adopted, once its missing replicas
// are given up.
//
// # Downloads
//
// A download reads the record from the leader, which checks the fence, and then the chunks from any replica of their
// volumes. A download of more than 8 chunks passes the fence again with each chunk, in parallel with the chunk's read,
// and renews a lease on its blobs every 2 s.
//
// # Deletion of blobs
//
// Only the partition decides that a blob is dead, and each decision is an entry of its log:
//
//   - A commit overwrites or deletes the record. The evidence in the index: the upload's entry names its record, and
//     that key now has a later revision or a tombstone.
//   - The upload is aborted, or committed without a record. The evidence in the index: the upload's entry says so.
//   - The user is fenced. The evidence in the index: the fence.
//
// Uploads that are dead in this sense are the deletion queue, so snapshots and splits carry it, and an overwrite need
// not read the record that it replaces. The leader finds them, and skips any that a record still refers to. If the
// record that an upload names is missing from the index altogether, the chunks are kept and an error is logged.
//
// The leader deletes a dead upload from each of its volumes, and then commits that it may be forgotten. A volume that
// does not answer delays only its own uploads. Deletion first waits for:
//
//   - A download: until this leader has known for 10 s that the blob is dead, and no download has renewed its lease
//     in that time. A gateway that is paused or cut off for longer fails the download.
//   - A backup: until the backup removes the pin that it committed before it opened its view. A pin outlasts a change
//     of leader and a split, and expires 15 minutes after its last renewal.
//
// # Expired records and dead uploads
//
// A leader deletes expired records, the records of a hold that has ended, and the chunks of dead uploads. To find
// them:
//
//  1. It divides its partition into spans of about 256 index entries, and remembers when each is next due.
//  2. A change that may cause such work makes its span due.
//  3. Every 15 s it scans the spans that are due, in rotation. The leaders of a node may scan 1.5 million entries,
//     plus 16 for each change.
//
// A delete marker is due only while its object has no older version.
//
// If more spans are due than that allows, each waits longer and then yields more, so deletion keeps up with any rate
// of expiry. A new leader scans its partition once, within the same budget.
//
// # Splits
//
//  1. The controller asks the partition's leader for a key between two users. It commits a pending split with the key
//     and a new partition ID, which gateways learn with the map.
//  2. The leader appends the split to its log. It takes effect only at the generation that it names, so repeating it
//     is harmless.
//  3. Each replica stores both halves in one atomic write. The index is keyed by storage ID, so no record moves. The
//     lower half keeps the ID. The upper half, the child, has the same voters and a copy of the client sessions, and
//     continues at the same log index.
//  4. Each replica starts the child, which elects the parent's leader, and reports both ranges. The controller then
//     gives the child a copy of its parent's record.
//
// A write or fence checks the range when it is applied, and a read after its leader has applied what was committed. A
// request stays with the partition that it was first sent to until that has answered, so a retry is recognized even
// after the split. Only the answer "wrong range", after which nothing has changed, sends it on to the child. Revisions
// and listing positions from the parent stay valid in the child.
//
// Faults during a split have these results:
//
//   - A node crashes during a split. It has either the parent before the split, and applies it again, or both halves.
//   - A replica's log holds the split, and it is offered a later snapshot. It applies the split first, so every
//     replica that acknowledged a split has the child.
//   - A replica missed the split. The parent's snapshot drops the upper half. The child starts empty, may vote, and
//     gets its own snapshot.
//   - A replica applies the split after the child has started empty. The child refuses snapshots until it has
//     restarted with the data of the split.
//   - A snapshot overlaps another replica on the node. It is refused until that replica has caught up or left.
//   - The controller is rebuilt. Nodes report their ranges. A node deletes no replica that it has not reported, and
//     no split begins until every range is found.
//   - A backup is reading the partition. It finishes with its view. Both halves keep its blobs, and balancing leaves
//     them in place meanwhile.
//
// # Snapshots, exports and restores
//
// A snapshot and a backup both read the index as of a flush. Either holds only the changes after a given index if the
// deletions since then are known. A snapshot finds them with the change index, and a backup scans the partition's
// index, about 140 bytes per record; only changed values are read, in key order and in blocks of 64 KiB. No snapshot
// holds a chunk.
//
// A snapshot is installed atomically. A backup is restored through ordinary commits, so the partition count may differ
// and a fence always wins. An object with more than 8 MiB of records is first staged among the retained records, and
// one commit then publishes it; the leader deletes what an interrupted restore has staged. A re-created partition
// serves each user once that user is restored.
//
// # Damage and overload
//
// A node responds to faults as follows:
//
//   - A value fails its checksum, or its file is missing. The read is answered from a peer, the local copy is
//     replaced, and a scrub starts. If a restart would replay the damaged part of the log, the node flushes and retires
//     that part, and a clean stop waits for this. A scrub also verifies the rest of the replayed log.
//   - No replica has an intact copy of a value. The read fails and a scrub starts. The verdict is then critical until
//     no such value is left. The node checks those records again every 15 s, or less often if they are many.
//   - Damage that nobody reads. A scrub verifies every value about once a day, and the leader looks up every chunk in
//     its volume. It resumes after a restart, and repeats what it could not repair until the peers answer. A damaged
//     pack is kept until then.
//   - A value is damaged, and only a voter that is down may have it. The read gets 503. Snapshots and backups wait
//     until that node returns, is removed or starts on an empty disk.
//   - No replica has an intact copy. The read fails, and shredstore_storage_damaged_records counts the record.
//     Snapshots and backups carry on without its content.
//   - The index or the active log is damaged. The node rejoins as an empty learner (membership).
//   - Less than 256 MiB of disk is free. The node hands its partitions to replicas with space. Unless a reachable
//     majority has 320 MiB, new values get 503 SlowDown with a message that names the full disks. Reads, fences,
//     holds and deletions continue; a deletion or expiry in a versioned bucket, which writes a record, until 128 MiB
//     are left.
//   - The disk fills up completely. The node closes its store and keeps trying to open it.
//   - The disk hangs, fails or is unmounted. The node counts as down.
//   - A queue is full. The request fails at once with ErrOverloaded, which the gateway reports as 503.
//   - No leader for 10 s. The request fails with ErrUnavailable; the outcome of a write is unknown.
//
// "shredstore damage list [ID... | --file FILE]" reads every record of those users, or of all users, looks up every
// chunk, and prints the objects that cannot be read. It exits with 1 if there is one, or if a user could not be
// checked. It finds a damaged chunk once a read or the volume's scrub has. Any restore repairs lost chunks. If the
// record itself is damaged, overwrite or delete the object, or restore its user with --overwrite. The index has a
// second copy of each name, except on a replica that was rebuilt after the damage. If the name is lost too, the
// command prints only an ID, and listing that user's bucket fails, because a client would take an omitted key for a
// deleted one. If no backup has the object, "shredstore damage delete ID OBJECT_ID" deletes its damaged records and
// keeps its intact versions. That is also how to remove a damaged record from a versioned bucket.
//
// audit reads every log entry, chunk and indexed value in a data directory. A pack does not store keys, so a value in
// a pack is no longer attributed to a user once its index entry is gone.
package partition
