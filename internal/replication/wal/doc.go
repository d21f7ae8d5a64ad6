// Package wal is a node's shared write-ahead log: opaque records, committed in
// checksummed batches to a sequence of segment files.
//
// A segment is first active, then retired once no record in it needs to be
// replayed, and finally freed. Between the last two steps it serves as the
// store for the values that its records contain. Package raftlog specifies the records.
//
// A record is readable from its append on. Until its batch is synced, it is read from memory.
//
// # Format
//
// Integers are big-endian, and checksums are CRC-32C.
//
// The log directory contains:
//
//   - MANIFEST: which segments to replay. Replaced by rename.
//   - NNNNNNNNNN.wal: a segment, 64 MiB at most by default. Numbers are never reused. Each boot starts a new one.
//   - NNNNNNNNNN.free: a freed segment that waits to be overwritten.
//   - LOCK: held by the process that has the log open.
//   - ABSENT-NODE-SEQUENCE: an empty file of package multiraft.
//
// The manifest consists of "SHM1", log ID (8 bytes), boot count (8), first unretired segment (4), last segment (4),
// sequence of the first batch to replay (8), checksum (4).
//
// A segment consists of batches, each starting at a multiple of 4,096 bytes and padded with zeros.
//
// A batch has these fields:
//
//   - "SHW1" (4 bytes).
//   - Log ID (8 bytes).
//   - Segment number, which distinguishes the batch from remnants in a recycled file (4 bytes).
//   - Sequence, consecutive across segments and boots (8 bytes).
//   - Payload length (4 bytes).
//   - Payload checksum (4 bytes).
//   - Checksum of the preceding 32 bytes (4 bytes).
//   - Payload: records, each after its length (4).
//
// # Torn writes and corruption
//
// Only one batch is in flight, so only the last can be torn, and the next boot reuses its sequence. A gap in the
// sequences therefore means that a synced batch is unreadable. Open reports the gap to Config.ObserveGap, or fails with
// ErrCorrupt. A missing or truncated segment, or a damaged manifest, always fails it.
//
// An unreadable last batch is skipped, and restricts the node's votes. When a write fails, as on
// a full disk, the log zeroes that batch's header so that it restricts nothing.
//
// Damage that is found while the log is open does not fail the next Open, provided that its segment is retired first.
// EndSegment allows that for the active one.
//
// After 200 ms without writes, and on a clean stop, the log writes an empty batch, so that damage to the last records
// also leaves a gap. The loss of whole batches at the end of the log looks like a rollback and is handled as one.
package wal
