// Package raftlog stores the Raft logs of many groups as records of one shared write-ahead log,
// and indexes them in memory.
//
// # Record format
//
// Integers are big-endian, and uvarint is Go's binary.Uvarint. A record has its kind (1 byte), then group, term, vote
// and commit index as uvarint, then:
//
//   - Kind 1, entries: first index and count (uvarint); for each entry its term (8), type (1), length (4) and data.
//     It replaces the entries from the first index onward. With a count of 0, a first index of 2 says that the
//     replica has not caught up since an unreadable batch, 1 that it has, 3 that it stopped cleanly, and 4
//     that the batch had been synced. With bit 63
//     set, it names the first entry of a truncated term: 48 bits of index, and above them the distance from the term
//     of the base. Before any other record, bit 63 marks the term of the entry that precedes that record's entries,
//     or of the last entry if it has none.
//   - Kind 2, state: replica ID, base term, base index, vote floor term, vote floor index (uvarint); membership at
//     the base; restoring (1); removed (1). It truncates the entries up to the base.
//   - Kind 3, reset: as kind 2. It discards all entries.
//   - Kind 4, copies: as kind 1, from cluster version 6. It holds a peer's entries in place of unreadable ones. A
//     replay ignores it.
//
// A membership is the voters and then the learners, each a uvarint count and 8 bytes for each replica ID, followed by
// its log index (uvarint). An entry of type 1 is a raftpb.ConfChange whose context is the resulting membership.
package raftlog
