package layers

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Lineage identifies the history within which a partition's log indexes compare.
type Lineage struct {
	HistoryID   uint64 `json:"epoch"`
	Incarnation uint64 `json:"incarnation"`
}

// Entry is the part of a backup that holds the users of Range.
type Entry struct {
	// Range may be smaller than that of the index.
	Range wire.Range `json:"range"`
	// Extent also covers the users after which the index and its segments are named.
	Extent wire.Range `json:"extent"`
	Index  string     `json:"index"`
	Digest Digest     `json:"digest"`
	// SizeBytes counts the live records and blobs.
	SizeBytes int64 `json:"size_bytes"`
	BlobCount int64 `json:"blob_count"`
	// IsClipped means that the sizes are those of a larger range.
	IsClipped bool `json:"clipped,omitempty"`
	// IsUnavailable means that the users could not be read. Otherwise UnavailableObjects counts
	// their objects that could not. The entry has the previous copies of their users instead, or stores those objects as lost.
	IsUnavailable      bool  `json:"unavailable,omitempty"`
	UnavailableObjects int64 `json:"unavailable_objects,omitempty"`
	// CarriedFrom is a backup that is no newer than those copies. It is empty if there are none.
	CarriedFrom string `json:"carried_from,omitempty"`
	// Chain is zero in a backup.
	Chain ChainHead `json:"chain,omitzero"`
}

// Index lists the segments that hold the users of Range.
type Index struct {
	Range wire.Range `json:"range"`
	// JobID is the newest job that contributed, or the last create job before a rebase.
	JobID   string  `json:"job_id"`
	Lineage Lineage `json:"lineage"`
	// LogIndex is a Raft index up to which the layers hold every change.
	LogIndex uint64 `json:"log_index"`
	// Positions say as of which entry each user was copied. Releases up to 0.4.0 wrote none.
	Positions []CopyPosition `json:"positions,omitempty"`
	// CompactedAt is when the oldest segment was written, or earlier.
	CompactedAt time.Time `json:"compacted_at"`
	// HasLocations means that every record with blobs says which volumes held them.
	HasLocations bool `json:"has_locations,omitempty"`
	// Layers are ordered oldest first. An item replaces older ones with its key.
	Layers []Layer `json:"layers"`
	// LargeUsers holds the bytes that the layers store of each user who had at least
	// minLargeUserBytes in one of them.
	LargeUsers []UserSize `json:"large_users,omitempty"`
	// IncompleteUsers have an object that was unavailable, or of which no replica had an intact copy.
	IncompleteUsers []ObjectAddress `json:"incomplete_users,omitempty"`
	// LostSpans is what the partition itself lacked after a restore from a damaged backup.
	LostSpans storageapi.SpanSet `json:"lost_spans,omitempty"`
}

// CopyPosition is the last Raft entry that the copies of the users of Range reflect.
type CopyPosition struct {
	Range    wire.Range `json:"range"`
	Term     uint64     `json:"term"`
	LogIndex uint64     `json:"log_index"`
	// Coverage is that of the copies. Releases up to 0.5.0 wrote none.
	Coverage storageapi.Coverage `json:"coverage,omitempty"`
	// Dates is that of the partition. Releases up to 0.5.0 wrote none.
	Dates storageapi.DateHistory `json:"dates,omitzero"`
}

// GetMaxPosition returns a position that the copy of user does not follow.
func (x *Index) GetMaxPosition(user wire.StorageID) storageapi.PartitionPosition {
	bound := storageapi.PartitionPosition{Incarnation: placement.GetIncarnationOrder(x.Lineage.Incarnation), Index: math.MaxUint64}
	if index := slices.IndexFunc(x.Positions, func(position CopyPosition) bool { return position.Range.Contains(user) }); index >= 0 {
		bound.Index = x.Positions[index].LogIndex
	}
	return bound
}

func newCopyPosition(view export.View, users wire.Range) CopyPosition {
	return CopyPosition{Range: users, Term: view.GetTerm(), LogIndex: view.GetIndex(), Coverage: view.GetCoverage(users), Dates: view.GetDateHistory()}
}

// UserSize is a number of bytes of the user at Position.
type UserSize struct {
	Position  ObjectAddress `json:"position"`
	SizeBytes int64         `json:"size_bytes"`
}

// Layer is the changes between two backups.
type Layer struct {
	Records []Segment `json:"records,omitempty"`
	// Catalog repeats the changes to records with blobs, without Meta and Value, and the deletions by clients. It
	// tells which blobs a backup needs, at a small part of the cost of its records.
	Catalog []Segment `json:"catalog,omitempty"`
}

// Segment refers to a file of sorted items.
type Segment struct {
	Name string `json:"name"`
	// Range selects the users whose items in the file are valid.
	Range     wire.Range    `json:"range"`
	First     ObjectAddress `json:"first"`
	Last      ObjectAddress `json:"last"`
	SizeBytes int64         `json:"size_bytes"`
	// Offset is where the segment starts, if the file is a bundle.
	Offset int64 `json:"offset,omitempty"`
	// The block table takes up the last TableBytes of the segment.
	TableBytes  int    `json:"table_bytes"`
	TableDigest Digest `json:"table_digest"`
	// Checksum is zero in a bundle, and in a file of release 0.5.0 or earlier.
	Checksum repository.Checksum `json:"checksum,omitzero"`
}

// ClipEntries returns the parts of entries that lie in one of the sorted ranges.
func ClipEntries(entries []Entry, ranges ...wire.Range) (clipped []Entry) {
	for _, entry := range entries {
		for _, users := range ranges {
			if part := entry; entry.Range.Overlaps(users) {
				part.Range, part.IsClipped = entry.Range.Intersect(users), entry.IsClipped || !users.Covers(entry.Range)
				clipped = append(clipped, part)
			}
		}
	}
	return clipped
}

func clipSegments(segments []Segment, ranges ...wire.Range) (clipped []Segment) {
	for _, segment := range segments {
		for _, users := range ranges {
			if part := segment; segment.Range.Overlaps(users) {
				part.Range = segment.Range.Intersect(users)
				clipped = append(clipped, part)
			}
		}
	}
	return clipped
}

func containsUser(ranges []wire.Range, user wire.StorageID) bool {
	return slices.ContainsFunc(ranges, func(users wire.Range) bool { return users.Contains(user) })
}

// clip returns the index without the users outside the sorted ranges.
func (x Index) clip(ranges ...wire.Range) Index {
	layers := x.Layers
	x.Layers = nil
	for _, layer := range layers {
		x.addLayer(Layer{Records: clipSegments(layer.Records, ranges...), Catalog: clipSegments(layer.Catalog, ranges...)})
	}
	x.LargeUsers = slices.DeleteFunc(slices.Clone(x.LargeUsers), func(size UserSize) bool { return !containsUser(ranges, size.Position.User) })
	x.IncompleteUsers = slices.DeleteFunc(slices.Clone(x.IncompleteUsers), func(at ObjectAddress) bool { return !containsUser(ranges, at.User) })
	x.LostSpans = x.LostSpans.SelectUsers(ranges...)
	return x
}

func (x *Index) addLayer(layer Layer) {
	if len(layer.Records)+len(layer.Catalog) > 0 {
		x.Layers = append(x.Layers, layer)
	}
}

// appendContents adds the contents of next, whose users follow those of x. No user is
// in both, so layers of the same depth can be joined.
func (x *Index) appendContents(next Index) {
	x.Layers = append(x.Layers, make([]Layer, max(0, len(next.Layers)-len(x.Layers)))...)
	for depth, layer := range next.Layers {
		x.Layers[depth].Records = append(x.Layers[depth].Records, layer.Records...)
		x.Layers[depth].Catalog = append(x.Layers[depth].Catalog, layer.Catalog...)
	}
	x.Positions = append(x.Positions, next.Positions...)
	x.LargeUsers = append(x.LargeUsers, next.LargeUsers...)
	x.IncompleteUsers = append(x.IncompleteUsers, next.IncompleteUsers...)
	x.LostSpans = append(x.LostSpans, next.LostSpans...)
}

func (x *Index) listSegments() (segments []Segment) {
	for _, layer := range x.Layers {
		segments = append(append(segments, layer.Records...), layer.Catalog...)
	}
	return segments
}

// ReadIndex returns the index of entry, clipped to the entry's range. The error
// wraps wire.ErrCorrupt if both of its copies are damaged, or the description of a delta is.
func (r *Reader) ReadIndex(ctx context.Context, entry Entry) (Index, error) {
	c, err := r.readChain(ctx, entry)
	if err != nil {
		return Index{}, err
	}
	return c.buildIndex(), nil
}

func (r *Reader) readBaseIndex(ctx context.Context, entry Entry) (index Index, err error) {
	damagedNames, err := ReadDuplicated(ctx, r.files, entry.Index, false, func(name string, encoded []byte) error {
		if sha256.Sum256(encoded) != entry.Digest {
			return newChecksumError(name)
		}
		// The digest makes the document's own checksum redundant, and that triples the cost.
		return json.Unmarshal(encoded, &struct {
			Content *Index `json:"content"`
		}{&index})
	})
	for _, name := range damagedNames {
		r.recordDamage(Damage{File: name, Range: entry.Range})
	}
	if errors.Is(err, wire.ErrNotFound) {
		err = newChecksumError(entry.Index)
	}
	index.Range = entry.Range
	return index.clip(entry.Range), err
}

// writeIndex stores index and returns its entry, without sizes.
func writeIndex(ctx context.Context, files repository.Repository, jobID string, index Index) (Entry, error) {
	encoded, err := repository.EncodeDocument(index)
	if err != nil {
		return Entry{}, err
	}
	entry := Entry{Range: index.Range, Extent: index.Range, Digest: sha256.Sum256(encoded)}
	entry.Index = generateRecordFileName(index.Range.Start, jobID, indexSuffix)
	for _, segment := range index.listSegments() {
		if segment.First.User.Compare(entry.Extent.Start) < 0 {
			entry.Extent.Start = segment.First.User
		}
	}
	return entry, WriteDuplicated(ctx, files, entry.Index, encoded)
}
