// Package engine stores the replicas of one storage node.
//
// A value is written once, by the Raft log. The index, a Pebble database, holds its address and
// checksums, and a copy of its meta. Applied changes collect in a write buffer per partition, and a
// flush ingests all buffers as one sorted table, so the database is always durable and consistent
// with a Raft index.
//
// This package holds the index, its buffers and its views. Package values reads and compacts the
// payloads, and package chunkfiles holds the blobs of earlier releases. Reclamation (reclaim.go)
// reads the entries of changed users, and tells both packages what is still referenced.
//
// # Index format
//
// The notation is that of docs/reference/storage-formats.md, and package storageapi defines the fields of a record.
// These are the keys and their values:
//
//	0x01 partition:u32            applied_index×1024:uvarint version:u8 [history blob_state [incarnation:uvarint fill]]
//	                              tombstone_horizon:uvarint eviction_index:uvarint list(session) list(open upload) extension*
//	0x02 user[16]                 revision:uvarint is_fenced:u8 config
//	0x03 user[16] key             revision:uvarint flags:u8 [pointer] [expiry] [attributes] [list(blob reference)] [meta]
//	0x04 user[16] retained_key    as a record
//	0x05 user[16] upload_id[16]   revision:uvarint flags:u8(8) phase:u8 upload_flags:u8 owner_key:bytes list(volume:u64),
//	                              or a tombstone
//	0x06 user[16] suffix          revision:uvarint flags:u8(8) content
//
// The suffix of a key of section 0x06 selects its content:
//
//   - No suffix: is_held:u8 sequence:uvarint.
//   - "c": the stamps of the config at that revision, if they do not follow from it.
//   - "d" group:u8: 0x00. In a partition that was recovered or has been the target of a restore, the revision is that
//     of the user's last deletion of a key whose first four bits are group.
//   - "t" object_id[16]: date:uvarint, the latest future modified_at that the object has lost by a deletion. Its next
//     write follows that date.
//   - "n": 0x00. The revision is that of the user's last deletion whose name this replica no longer has.
//   - "u": the usage counter. It has a uvarint each for the objects, their bytes, noncurrent versions, their bytes,
//     delete markers, open uploads, the bytes of parts, and records without a size. From cluster version 6, an
//     incomplete counter ends with the last key that it covers.
//   - "w": backup_id. The revision is that of the user's first write during a restore of lost partitions.
//
// The values have these parts:
//
//	session     = id:u64 sequence:uvarint entry_index:uvarint statuses:bytes
//	open upload = handle:uvarint user[16]                  (to chunk files)
//	extension   = 0x01                                     (the partition records deletions)
//	            | 0x02 time:uvarint (session_id:u64 time:uvarint)* 0x00 × 8
//	            | 0x03 defaults_generation:uvarint | 0x04 history
//	            | 0x05 latest_date:uvarint lead:uvarint second_index:uvarint before_step:date_range skipped:date_range  (future dates)
//	            | 0x06 list(ancestor:u32 incarnation:uvarint term:uvarint index:uvarint)  (the splits that created the partition)
//	            | 0x07 incarnation:uvarint list(number:uvarint index:uvarint)  (feed marks)
//	blob_state  = chunk_file_phase:u8 list(pin_id:u64 revision:uvarint renewal_revision:uvarint)
//	fill        = flags:u8(1 active, 2 recovering, 4 replicas abandoned, 8 sources have terms, 16 has lost spans,
//	                       32 sources have coverage)
//	              backup_id:bytes revision:uvarint has_leftovers:u8 report:bytes
//	              start_revision:uvarint end_revision:uvarint list(done: start[16] end[16])
//	              list(source: start[16] end[16] incarnation:uvarint index:uvarint [term:uvarint] [coverage])
//	              [list(lost span: first_user[16] first_object[16] last_user[16] last_object[16])]
//	pointer     = address:uvarint meta_length:uvarint value_length:uvarint
//	              meta_checksum:u32 value_checksum:u32
//
// In a record, flag 1 marks a tombstone, which has no pointer. Flag 2 announces an expiry, or in a tombstone only its
// payload_revision; 4 blobs; 16 a copy of the meta; and 32 attributes. From cluster version 5, a tombstone with flag
// 8 ends with deleted_at:uvarint meta: the Unix time in seconds, and the meta of the current version that it has
// replaced. A snapshot has that as the tombstone's value.
//
// An upload's phase is 1 (open), 2 (owned by the record at owner_key) or 3 (released), and its flags are 1 (found by
// a sweep), 2 (adopted) and 4 (inherited). The phase of chunk files is 0 (in use), 1 (closed) or 2 (migrated). An
// address is segment × 2³² + offset, and is local to the node. A segment number with bit 31 set names values that
// arrived in a snapshot or a repair.
//
// A state of version 1 has no history, and its partition has the range with which the cluster was created. From
// version 2, the history holds the range, the entries that split the partition, and the start of the log of a replica
// that a split or a recovery has just created:
//
//	start[16] end[16] generation:uvarint list(term:uvarint index:uvarint)
//	has_origin:u8 [term:uvarint replica:u64 list(voter:u64)]
//
// Version 3 is the state of a partition that was re-created or recovered. Its incarnation is key service incarnation
// × 2⁴⁴ + controller log index × 2, so a later one is higher. Its fill says where its first contents came from.
//
// # Earlier index formats
//
// Up to release 0.2.0, a key was partition:u32, a section byte (0, 1 or 2) and the rest. A node converts those keys
// when it starts, one partition in each atomic ingestion, so it needs spare space for one partition's index, and
// continues after a crash. Those releases refuse a converted index.
//
// Up to release 0.3.0, an entry had no copy of the meta. A node adds the copies while it serves, which takes about 90
// bytes for each record, and pauses while less than 512 MiB of the disk is free. The state of partition 2³² − 1 is
// 0x00 0x03 has_all_metas:u8, which makes 0.3.0 refuse the index.
//
// # The change index
//
// Each index entry has the revision of its last change, so a scan with a filter finds all changes. Two structures in
// memory let it skip the rest:
//
//   - Changed users: the users of each flush and snapshot of the last two minutes, in at most 64 MiB. It is built by
//     those flushes and snapshots.
//   - Zone map: for a user with 1,000 entries or more, the highest revision in each run of 64 keys, in 16 bytes. It
//     is built by reclamation on every replica, or by a scan. Each flush updates it.
//
// A split changes neither. Where one is missing, as just after a start, the scan reads more and gives the same answer.
//
// # Reclamation
//
// A pass compares the index with its snapshot from the previous pass, for the users who have changed since. Each entry
// that appeared or disappeared adds a reference of 20 bytes to the list of the log segment or pack that holds its
// value. A value is dropped only if every reference to it has been removed, and copying a file reads that list instead
// of the index. A pass then:
//
//   - deletes files without live values, 2 MiB at a time, or recycles them as log segments;
//   - copies the live values of the sparsest files to packs, until garbage is at most a third of the live bytes plus
//     the recent garbage below, and at most half of the free space. A pack holds its values in key order. A value
//     keeps its address, so the index does not change;
//   - copies the oldest unsorted files too, until their live values fit in an eighth of the node's memory (8 GiB at
//     most). Snapshots, backups and scrubs then read sequentially. The limit of a control group counts as the node's
//     memory;
//   - deletes the index entries of fenced users;
//   - removes from tombstones the names that the change feed no longer needs, which reads a partition at most once a
//     day;
//   - drops the older tombstones without a name, in a partition that has more of them than records, and more than
//     100,000, unless it has missing replicas. An export from before them becomes a full export.
//
// A pass starts when the data has grown by an eighth of the live bytes. A node with under 8 GiB waits for up to a
// quarter, and every node for at least 128 MiB and half of the limit on recent garbage below. After smaller changes a
// pass starts within 15 s, or 10 s per million entries that it expects to read if that is longer and the disk is not
// full. An idle node reads nothing. A running export keeps only the values that it needs.
//
// The lists take 1/512 of the memory plus up to 32 KiB for each file. The rest is in checksummed files under tmp/.
// They are not durable, so the first pass after a start reads the whole index, and so does the pass after an error in
// a list. A pass reads a whole partition after a split or a snapshot, when it drops tombstones, and while the
// partition has chunk files of release 0.2.0.
//
// A file is copied only if an eighth of it is garbage. With less than 384 MiB of the disk free, a hundredth suffices,
// and no freed segment is kept for reuse.
//
// Disk use is therefore at most about 1.6 times the live bytes, plus the log and recent garbage. That includes the
// index and the lists on a large node with records of 1.8 KB, for which a model of uniform overwrites, the worst case,
// peaks at 1.59 ("go test ./internal/storage/engine/values -run ModelledDiskUse -v"). The log is 200 MiB to about 1
// GiB, and its recycled files stand in for the growth until the next pass. Recent garbage is that of the last 30 s of
// writes, within a sixteenth of the free space and of the memory, and 4 GiB. While a replica lags, the log grows to a
// sixteenth of the space that was free at start (256 MiB to 4 GiB); beyond that the replica needs a snapshot.
// Ciphertext of an erased user may stay in a mostly live file; its key no longer exists.
package engine
