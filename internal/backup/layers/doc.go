// Package layers reads and writes the files of repository format 2.
//
// An Entry of a manifest names the Index of a range of users. The index lists layers
// of changes, each a sorted sequence of Segment files. A record names the files of
// its blobs, which every later backup shares. Each reference includes the SHA-256 of
// what it names, so an authentic manifest authenticates the whole backup.
//
// A file is never modified, and its name includes the job that wrote it. A backup
// finds the files that it reuses only through an earlier manifest.
//
// # Format
//
//   - `backups/ID.json`, `.json.copy`: The manifest, written last: `manifest`, whose `entries` give each range of
//     storage IDs its `index` and that file's `digest`, and whose `earlier_ids` name the other backups, and the `tag`
//     that authenticates it. An entry of a partial backup has `unavailable` or `unavailable_objects`, and
//     `carried_from` if it holds a previous copy.
//   - `checkpoint.json`: A manifest of the unfinished backup.
//   - `records/UU/UU/USER-ID-N.json`, `.json.copy`: An index: the Raft `log_index` and `lineage` of a range, the
//     `positions` (term and index) as of which its parts were copied, each with its `coverage`
//     (`internal/api/storageapi`), any `lost_spans`, and its `layers`, oldest first. A layer lists segments, each with
//     the `range` for which it is valid and the digest of its table.
//   - `records/UU/UU/USER-ID-N.records`: A segment: blocks of items in the order of user and key, and then a table of
//     each block's first and last object, size and SHA-256.
//   - `records/UU/UU/USER-ID-N.catalog`: A segment of the records that have blobs, without their contents, and of the
//     deletions by clients. Backups and prunes read it instead of the records.
//   - `blobs/UU/UU/USER-ID-BLOB.PART`: Up to eight chunks of a blob, each after its 4-byte length. In a bucket, the
//     same name with `.r1` to `.r9` replaces a damaged file.
//   - `points/IDP.json`: A restore point: a manifest whose entries are those of a backup, each with a `chain` that
//     names its `last` delta. From cluster version 6, the index and segments of an entry may instead be those of a
//     rebase, whose `ID` is that of a round. `repository` is the location to which the restore point was written.
//   - `records/UU/UU/USER-IDP-N.bundle`: Up to about 16 MiB of the deltas that one node wrote in a round. A delta is
//     the segments of one layer, and a JSON description that names them, its `position`, its `deferred` users, the
//     `completed_users` whose lost records it has copied, and the deltas before it.
//     Each hour a rollup replaces the recent deltas of a range with one.
//   - `data/PARTITION/ID-N.json`, `.NNNNNN`: The format of 0.2.0: an index with a CRC-32C for each MiB, and an export
//     stream in parts of 16 MiB.
//
// `ID` is the UTC time at which the job that wrote the file was submitted, or with a `P` that of a round. `USER` is
// the file's first storage ID, which starts with `UUUU`, and `N` is random. Each JSON file is
// `{"version":1,"sha256":HEX,"content":VALUE}` and a newline, where the digest covers the bytes of `VALUE`.
//
// A block is `SHREDSG\x02`, a 4-byte length and items. An item is its type (1 fence, 2 config, 3 record, 4 deletion, 5
// a record without an intact replica, 6 a record with locations), storage ID, key, revision, expiry, meta, value and
// blobs. A blob is its ID, chunk count, the `ID` in its file names, and each part's size, SHA-256 and, if the type has
// bit `0x40`, MD5. Type 6 ends with the record's blob references. Numbers are varints, except the big-endian lengths
// above, and keys, metas, values and lists follow their length. An item replaces those with its key in older layers,
// and a fence all of its user's.
package layers
