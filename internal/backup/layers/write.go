package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Request asks for a backup of users from the start of Range.
type Request struct {
	JobID     string     `json:"-"`
	StartedAt time.Time  `json:"-"`
	Range     wire.Range `json:"-"`
	Lineage   Lineage    `json:"lineage"`
	// Parents are the sorted entries of the previous backup. Their blobs are reused, and
	// their layers are extended if they are of Lineage and of a job up to PreviousCreateID.
	Parents          []Entry `json:"parents,omitempty"`
	PreviousCreateID string  `json:"previous_create_id,omitempty"`
	// RestorePoint holds the entries of the last restore point. The blobs of their deltas are reused too.
	RestorePoint []Entry `json:"-"`
	// SkipsCheck reuses those without confirming that their files exist.
	SkipsCheck bool `json:"-"`
	// StoresChecksums lets a verification rely on the checksums that the repository stores. It needs wire.ClusterVersion5.
	StoresChecksums bool `json:"-"`
	// Preceding, if set, is the result for the users just before Range. The new entry includes it.
	Preceding *Entry `json:"preceding,omitempty"`
	// Damage lists the files to replace.
	Damage DamageList `json:"damage,omitempty"`
	// IsFull rewrites every record, and compares every blob with its digest.
	IsFull bool `json:"full,omitempty"`
	// TimeLimit, unless zero, ends the backup after the user who is being copied then.
	TimeLimit time.Duration `json:"-"`
	// StoresLocations lets restores adopt chunks. It needs wire.ClusterVersion3.
	StoresLocations bool `json:"-"`
	// OutageTimeout is how long to wait for unavailable chunks. Their users then keep their
	// copies in Parents. If it is zero, such a chunk fails the request.
	OutageTimeout time.Duration `json:"-"`

	// isRebase means that JobID is that of a round, and that Parents may have deltas.
	isRebase bool
}

// Result describes a backup of the users from the start of Request.Range.
type Result struct {
	// Entry.Range ends where the next request must start.
	Entry        Entry
	WrittenBytes int64
	// LostRecordCount counts the records of which no replica had an intact copy.
	LostRecordCount int
	// PreviouslyLostCount counts those of them that Request.Parents lack too.
	PreviouslyLostCount int
	// Damage lists the files that were found damaged and are still needed.
	Damage DamageList
}

// Write backs up the users of request that view holds. It fails with wire.ErrStale if
// view does not hold the first.
func Write(ctx context.Context, files repository.Repository, view export.View, request Request) (Result, error) {
	if !view.GetRange().Contains(request.Range.Start) {
		return Result{}, fmt.Errorf("the partition has range %s, which lacks the start of %s: %w", view.GetRange(), request.Range, wire.ErrStale)
	}
	reader := NewReader(files)
	p, err := reader.planLayer(ctx, view, &request)
	if err != nil {
		return Result{}, err
	}
	w := newLayerWriter(reader, view, &request, p)
	if err := w.copier.loadDeltaBlobs(ctx, ClipEntries(request.RestorePoint, p.users)); err != nil {
		return Result{}, err
	}
	covered, err := w.writeLayer(ctx)
	if err != nil {
		return Result{}, err
	}
	result := Result{WrittenBytes: w.records.writtenBytes + w.catalog.writtenBytes + w.copier.writtenBytes.Load(), LostRecordCount: w.lostRecordCount}
	index, parents := w.buildIndex(covered), request.Parents
	result.LostRecordCount += len(index.LostSpans)
	result.PreviouslyLostCount = w.previouslyLostCount
	for _, span := range index.LostSpans {
		if added := (storageapi.SpanSet{span}).Subtract(p.base.LostSpans); len(added) == 0 {
			result.PreviouslyLostCount++
		}
	}
	// A merge of returned replicas may have changed only the coverage.
	if slices.Equal(index.LostSpans, p.base.LostSpans) && !p.keepsTombstones &&
		len(w.records.segments)+len(p.rewritten)+len(w.incompleteUsers) == 0 && request.Preceding == nil && len(parents) == 1 && len(p.base.Positions) > 0 &&
		parents[0].Range == covered && !parents[0].IsClipped && !parents[0].IsPartial() && len(reader.ListDamage()) == 0 {
		result.Entry = parents[0]
		return result, nil
	}
	// Reading the catalog back gives the sizes, and finds damage in the layers below it.
	checker := NewReader(files)
	sizes, err := checker.sumBlobs(ctx, index)
	for user, sizeBytes := range p.liveBytes {
		if covered.Contains(user) {
			sizes.SizeBytes += sizeBytes
		}
	}
	if preceding := request.Preceding; err == nil && preceding != nil {
		sizes.SizeBytes, sizes.BlobCount = sizes.SizeBytes+preceding.SizeBytes, sizes.BlobCount+preceding.BlobCount
		w.unavailableCount += preceding.UnavailableObjects
		index, err = checker.prependEntry(ctx, *preceding, index)
	}
	if err != nil {
		return Result{}, err
	}
	result.Entry, err = writeIndex(ctx, files, request.JobID, index)
	result.Entry.SizeBytes, result.Entry.BlobCount, result.Damage = sizes.SizeBytes, sizes.BlobCount, checker.ListDamage()
	result.Entry.UnavailableObjects = w.unavailableCount
	return result, err
}

// buildIndex returns the index of the users that the layer covers.
func (w *layerWriter) buildIndex(covered wire.Range) Index {
	kept := covered.ListGaps(w.plan.rewritten)
	index := w.plan.base.clip(kept...)
	index.Range, index.JobID, index.Lineage, index.LogIndex = covered, w.request.JobID, w.request.Lineage, w.view.GetIndex()
	if w.request.isRebase {
		index.JobID = w.request.PreviousCreateID
	}
	index.Positions = []CopyPosition{newCopyPosition(w.view, covered)}
	index.HasLocations, index.LostSpans = w.request.StoresLocations, w.view.GetLostSpans().SelectUsers(covered)
	if len(kept) == 0 {
		index.CompactedAt = w.request.StartedAt
	}
	index.addLayer(Layer{Records: w.records.segments, Catalog: w.catalog.segments})
	index.IncompleteUsers = append(index.IncompleteUsers, w.incompleteUsers...)
	for address := range index.LargeUsers {
		size := &index.LargeUsers[address]
		size.SizeBytes += w.userBytes[size.Position.User]
		delete(w.userBytes, size.Position.User)
	}
	for user, sizeBytes := range w.userBytes {
		if sizeBytes >= minLargeUserBytes {
			index.LargeUsers = append(index.LargeUsers, UserSize{Position: ObjectAddress{User: user}, SizeBytes: sizeBytes})
		}
	}
	slices.SortFunc(index.LargeUsers, func(a, b UserSize) int { return a.Position.Compare(b.Position) })
	return index
}

// sumBlobs returns an entry that has only the size and count of the blobs of index.
func (r *Reader) sumBlobs(ctx context.Context, index Index) (sizes Entry, _ error) {
	for next, err := range r.mergeCatalog(ctx, index, index.Range) {
		if err != nil {
			return sizes, err
		} else if next.item == nil {
			continue
		}
		for _, blob := range next.item.blobs {
			sizes.BlobCount++
			for _, part := range blob.parts {
				sizes.SizeBytes += part.sizeBytes
			}
		}
	}
	return sizes, nil
}

// prependEntry returns one index for the users of preceding and of next.
func (r *Reader) prependEntry(ctx context.Context, preceding Entry, next Index) (Index, error) {
	joined, err := r.ReadIndex(ctx, preceding)
	if err == nil && (preceding.Range.End != next.Range.Start || joined.Lineage != next.Lineage) {
		err = errors.Join(fmt.Errorf("range %s does not continue range %s in its lineage", next.Range, preceding.Range), wire.ErrInvalid)
	}
	joined.appendContents(next)
	joined.mergeBounds(next)
	joined.Range.End, joined.JobID = next.Range.End, next.JobID
	return joined, err
}
