// Package storageapi defines the records, commands and messages of the storage
// tier, which both storage nodes and their client use.
//
// The formats below use the notation of docs/reference/storage-formats.md.
//
// # Fields of a record
//
//	blob reference = id[16] chunk_count:uvarint 0x00 upload_id[16] list(volume:u64 chunk_count:uvarint)
//	               | id[16] chunk_count:uvarint handle:uvarint        (in chunk files; the handle is not 0)
//	retained key   = 0xFF × 8  meta_checksum:u32 value_checksum:u32 original_key
//	expiry         = at:uvarint                                       (not 127)
//	               | 127 source:u8 flags:u8 at marker_at value_at not_before bucket_generation
//	                 defaults_generation superseded_at payload_revision [changed_at]   (each a uvarint)
//	attributes     = flags:u8(1 date, 2 stamps, 4 earlier dates, 8 replaced date, 16 size)
//	                 [modified_at:uvarint] [stamps] [earlier_dates:date_range] [replaced_at:uvarint] [size:uvarint]
//	date_range     = first:uvarint last:uvarint             (Unix seconds, inclusive)
//	config         = [0x00 list(generation:uvarint)] [0x02] [0x03 grace_end:uvarint] [0x04 lost_generation:uvarint]
//	                 [0x01 unused:uvarint is_ended:u8 run:bytes] ciphertext
//
// Attributes need cluster version 5, and the enclosing format announces them by a flag. In an item of a backup, that
// flag is 0x80 in the type, and the attributes follow the revision.
//
//   - modified_at is the Last-Modified of a version, in Unix milliseconds. In a mutation, 1 stands for the time of
//     its batch.
//   - earlier_dates are the dates that deleted versions may have had before a correction of the clocks.
//   - replaced_at occurs only in a mutation. It is a future date from the summary of a deleted version.
//   - size is 2 plus the bytes of the content, or 1 for a delete marker or an idempotency token.
//
// The times of an expiry are Unix seconds, and 0 means never. A generation is the Unix time in milliseconds at which
// lifecycle rules were set. The source is 0 (unknown), 1 (default rules), 2 (the bucket's rules) or 3 (fixed). The
// long form of an expiry, and the generations in a config, need cluster version 3. The flags of an expiry are:
//
//   - 1: the record has no value.
//   - 2: changed_at follows, the Unix time in milliseconds of the last write or tag change (version 4).
//   - 4: the times are a hint (version 5, like the remaining flags).
//   - 8: at applies only while the object has no noncurrent version.
//   - 16: an expiry has kept this retained record without a hold.
//   - 32: the leader has raised the record's revision after marker_at.
//
// The optional parts of a config are:
//
//   - 0x01: the progress of a migration (version 4). A commit that changes only this part keeps the ciphertext and
//     the config's stamps.
//   - 0x02: a merge of returned replicas has replaced the lifecycle rules, and no gateway has stored their hints yet
//     (version 5).
//   - 0x03: the merged rules came from a single replica, so no version of the bucket expires before the Unix time
//     grace_end (version 5).
//   - 0x04: the rules of lost_generation were lost, so no rule applies to the bucket (version 6). The ciphertext
//     is empty if the partition has no settings of the bucket.
//
// # Raft entry
//
//	entry    = batch | split
//	split    = 0x80 child:u32 generation:u32 key[16] [0x01]  (from cluster version 5: the child records this entry)
//	batch    = version:u8(1 or 2) partition:u32 session:u64 sequence:u64 seen_index:u64 [time:u64] command*
//	command  = kind:u8 user[16] body
//	  kind 1, commit:       flags:u8(1 ignore config, 2 internal, 4 deadline, 8 expiry, 16 quota, 32 repair,
//	                                 64 counts in steps) [deadline:uvarint]
//	                        [is_expiry:u8 checks_defaults:u8 defaults_generation:uvarint] [max_bytes:uvarint max_objects:uvarint]
//	                        config_revision:uvarint new_config:bytes
//	                        list(condition) list(upload) list(mutation)
//	  kind 2, fence:        empty
//	  kind 3, begin an upload to chunk files: empty
//	  kind 4, abort it:     handle:uvarint
//	  kinds 5 to 9 and 17, open, renew, abort, report as orphan, forget, adopt an upload:
//	                        upload expected_revision:uvarint   (0 for any)
//	  kinds 10 and 11, set, release a hold:     sequence:uvarint
//	  kinds 12 to 14, pin, renew a pin, unpin:  pin_id:uvarint
//	  kinds 15 and 16, close chunk files, finish their migration: 0x00
//	  kinds 32 to 35, begin a fill, reset a user, mark users as done, finish the fill: fill
//	  kinds 36 and 37, finish a recovery, abandon the replicas of earlier incarnations: incarnation:uvarint
//	  kind 38, record deletions from now on: empty
//	  kinds 39 and 40, remove lost spans, add the coverage of the sources: fill
//	  kind 64, raise the generation of the default lifecycle rules: generation:uvarint
//	  kind 65, add a feed mark: number:uvarint
//	  kind 66, suspend the lifecycle rules before a generation (version 6): generation:uvarint
//	condition = key:bytes revision:uvarint is_prefix:u8
//	upload    = 0x00 upload_id[16] list(volume:u64) | handle:uvarint list(list(replica_id:u64))
//	mutation  = operation:u8(+ 0x80 with attributes) key:bytes [attributes] expiry list(blob reference)
//	            meta_length:uvarint value_length:uvarint payload
//
// A batch of format 2 has the leader's time in Unix milliseconds. The partition gives it the highest time so far,
// unless that is over 15 minutes later. In a condition, revision 0 requires absence, and 2⁶⁴ − 1 existence.
// Operations are 0 (put), 1 (delete) and 2 (delete prefix). Each cluster version adds to the format.
//
// Version 2 adds:
//
//   - The kinds from 5 to 16.
//   - Operation 3, which replaces the blobs in chunk files by their copies.
//   - Operations 4 (put), 5 (as 3) and 6 (delete) for retained records.
//
// Version 3 adds:
//
//   - Kind 17, and the kinds from 32 on.
//   - Operations 7 (set the expiry) and 8 (drop the value and the blobs). Operation 3 also replaces the blob whose
//     upload ID is the value.
//   - A last condition with an empty key, which requires that the fill at that revision awaits the user.
//   - A prefix condition with a revision, which requires that the object was not deleted after that revision.
//
// Version 4 adds:
//
//   - Kind 38, and a prefix condition with the last revision of an entry, which also requires that no version was
//     written after it.
//   - Operation 9, which stages a record as a retained one, under 0xFF × 8, 8 random bytes and its key. Operation 10
//     publishes the records with that prefix, whose number is the value.
//   - The internal flag, of a commit that no client requested. What such a commit writes or deletes keeps the
//     revision of the last client's change as its payload_revision, or gets 1 (no such change), 2 (added by a
//     restore), 3 (staged) or 4 (merged from a returned replica). Releases up to 0.5.0 gave a merged record 2⁶² plus
//     a revision.
//   - The deadline flag and its Unix time, from which a leader proposes the commit only with a condition that fails.
//     Replicas ignore it.
//
// Version 5 adds:
//
//   - Batches of format 2, the kinds from 64 on, and the expiry and quota flags. With checks_defaults, a commit fails
//     unless the partition has that generation of the default rules.
//   - Operation 11, which gives stamps to the config of its commit.
//   - Operation 12, which sets the size of a record whose revision is the value.
//
// # Stamps
//
// A stamp is (incarnation, term, revision), compared in that order. It names one command among all logs that have
// ever held a user. Splits, backups, restores of lost partitions, recoveries and merges preserve it. Stamps need
// cluster version 5, and a partition begins them with its first batch that has a time.
//
//	stamp    = incarnation:uvarint term:uvarint revision:uvarint
//	stamps   = flags:u8(1 write, 2 tags, 4 restore, 8 derived, 16 has a version ID, 32 vacated) [write:stamp] [tags:stamp] [restore:stamp]
//	coverage = list(list(span) vector:list(stamp) is_inexact:u8 purged_incarnation:uvarint list(prefix: stamp is_committed:u8))
//	history  = terms:list(stamp) last:stamp merged:coverage list(departure: start[16] end[16] index:uvarint)
//
// stamps follows flag 2 of a record's attributes, and history is extension 4 of a partition's state. terms has the
// last stamp of each term, which takes about 12 bytes for each change of leader. Backups and the files of returned
// replicas store the stamps of every item. In the index, it depends on the entry:
//
//   - A new version, or a client's tombstone, stores none. Its write stamp follows from the revision and terms.
//   - A version that was tagged, or moved between its two keys, keeps write. A change of tags sets tags.
//   - A record that a restore has added to a served user has the stamps from the backup. It also gets restore if the
//     partition covers them, and so had removed the version. If the version has a tombstone of a later incarnation,
//     it takes that one's write. With --overwrite, or if such tombstones may have been purged, it is a new write.
//   - The tombstone or delete marker of an expiry or of a damage deletion is derived: it has the stamps of the
//     removed version.
//   - The tombstone at a key that a version has left is vacated, and has none.
//   - A record from before version 5 has term 0 and the revision of its last change. Such stamps compare between two
//     copies only if one prefix contains the other.
//
// The coverage of a partition, a backup or a returned replica holds, for spans of objects, the last applied stamp of
// each term. A copy that covers a write and lacks it has replaced or deleted it, so most tombstones can be purged. A
// deletion can also concern a write of an earlier incarnation that the copy never saw. While replicas are missing,
// the partition and its backups therefore keep the tombstones, and otherwise purged_incarnation says that they do
// not. An inexact part came from a damaged or partial backup, or from a replica that was discarded by force, and
// covers nothing.
//
// A position in a user's history is the stamp of the partition's last entry. It stays valid after a split or a
// failover, and a partition can continue from it exactly if its coverage includes it. Stamps say when a client made a
// change, and revisions when this partition applied it. A merged or restored record has an old stamp and a new
// revision, so a reader of changes must select by revision.
package storageapi
