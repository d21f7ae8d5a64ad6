package export

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ErrChunkUnavailable means that the replicas which may have a chunk do not answer.
var ErrChunkUnavailable = fmt.Errorf("a chunk is %w", wire.ErrUnavailable)

// View is a partition as of one instant, from which a backup copies. The chunks
// of its records are not deleted while it is open.
type View interface {
	// GetRange returns the storage IDs that the partition holds.
	GetRange() wire.Range
	// GetIndex returns the Raft index as of which the view is consistent.
	GetIndex() uint64
	// GetTerm returns the Raft term of the entry at that index, or a later one.
	GetTerm() uint64
	// GetCoverage returns which commands the view reflects for users. Below wire.ClusterVersion5 it is empty, and the items have no stamps.
	GetCoverage(users wire.Range) storageapi.Coverage
	// GetDateHistory returns the dates that the partition's deleted versions may have had.
	GetDateHistory() storageapi.DateHistory
	// GetLostSpans returns the partition's storageapi.RecoveryState.LostSpans.
	GetLostSpans() storageapi.SpanSet
	// KnowsChangesSince reports whether the view holds every deletion after index.
	KnowsChangesSince(index uint64) bool
	// SelectChanges returns the view of only the entries that have changed after sinceIndex. Its visits
	// read little else if that index is recent.
	SelectChanges(sinceIndex uint64) View
	// VisitSizes passes visit the size of each record and deletion of users, in
	// order, without reading a value. A deletion has zero bytes.
	VisitSizes(users wire.Range, visit func(user wire.StorageID, revision storageapi.Revision, sizeBytes int)) error
	// VisitItems passes visit the fences, configs, records and deletions of users
	// that isSelected accepts, ordered by user and key, until visit fails. A fence
	// or config has an empty key. The item belongs to visit. If no replica has an
	// intact copy of a record, isDamaged is set and it lacks Meta and Value.
	VisitItems(ctx context.Context, users wire.Range, isSelected func(wire.StorageID, storageapi.Revision) bool,
		visit func(item *Item, isDamaged bool) error) error
	// VisitBlobRecords passes visit the records of users that have blobs, in order, until
	// visit fails. They lack Meta and Value, and belong to visit.
	VisitBlobRecords(users wire.Range, visit func(*Item) error) error
	// AppendChunk appends chunk index of blob to buffer. It is safe for concurrent use.
	// It fails with wire.ErrCorrupt or wire.ErrNotFound only if no replica has an intact
	// copy, and may fail with wire.ErrErased if user was fenced after the view was opened.
	// It fails with ErrChunkUnavailable if other chunks may still be readable.
	AppendChunk(ctx context.Context, buffer []byte, user wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error)
}
