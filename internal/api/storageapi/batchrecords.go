package storageapi

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"
)

// From wire.ClusterVersion6 on, a batch or rename that changes several objects leaves batch records, which tell a
// restore that those objects belong together. Each has the form of part 0 of an upload, like the record of a token.
//
//   - A member record has the object ID NewBatchID, and the ID of one changed object as its upload ID.
//   - The record with the object ID LastBatchID never expires, and each such batch of the user overwrites it.

// batchIDPrefix starts a keyed hash with a probability of 2^-64. Batch records therefore precede a user's objects.
const batchIDPrefix = "\x00\x00\x00\x00\x00\x00\x00\x01"

// BatchRecordLifetime is how long storage keeps a member record. It exceeds the default retention of backups.
const BatchRecordLifetime = 40 * 24 * time.Hour

// LastBatchID is the lowest object ID of a batch record.
var LastBatchID = [ObjectIDBytes]byte([]byte(batchIDPrefix + "\x00\x00\x00\x00\x00\x00\x00\x00"))

// NewBatchID depends only on the set of memberIDs, so a batch overwrites the records of an earlier one with the same objects.
func NewBatchID(memberIDs [][]byte) [ObjectIDBytes]byte {
	digest := sha256.Sum256(slices.Concat(slices.SortedFunc(slices.Values(memberIDs), bytes.Compare)...))
	return [ObjectIDBytes]byte(append([]byte(batchIDPrefix), digest[:]...))
}

// IsBatchKey reports whether key is the key or the object ID of a batch record.
func IsBatchKey(key []byte) bool { return bytes.HasPrefix(key, []byte(batchIDPrefix)) }
