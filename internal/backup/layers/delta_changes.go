package layers

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// recentSegmentBytes is small, because a restore holds one segment of each recent delta in memory.
const recentSegmentBytes = 512 << 10

// changeSet writes the layer of one delta. It first copies the new blobs, which decides
// whom it must defer, and then writes the records of all other users.
type changeSet struct {
	reader     *Reader
	view       export.View
	bundler    *Bundler
	chain      *cachedChain
	sinceIndex uint64
	timeLimit  time.Duration
	// isRollup means that no user can be deferred.
	isRollup bool

	ranges []changedRange
	// blobs holds the copy of each blob that a changed record refers to, unless it is lost.
	blobs map[userBlob]blobCopy
	// omittedUsers are deferred, or were erased after the view was opened.
	omittedUsers        map[wire.StorageID]bool
	deferred            []deferredUser
	deferredObjectCount int64
}

// changedRange is a view of the changes of users after sinceIndex.
type changedRange struct {
	view       export.View
	users      wire.Range
	sinceIndex uint64
}

// divideRange gives each deferred user a range of its own, which begins at an earlier index.
func (s *changeSet) divideRange() {
	addRange := func(users wire.Range, sinceIndex uint64) {
		s.ranges = append(s.ranges, changedRange{s.view.SelectChanges(sinceIndex), users, sinceIndex})
	}
	var deferredRanges []wire.Range
	for _, deferred := range s.chain.listDeferred() {
		if users := GetUserRange(deferred.Position.User, deferred.Position.User); !s.isRollup {
			deferredRanges = append(deferredRanges, users)
			addRange(users, deferred.SinceIndex)
		}
	}
	for _, users := range s.chain.entry.Range.ListGaps(deferredRanges) {
		addRange(users, s.sinceIndex)
	}
	slices.SortFunc(s.ranges, func(a, b changedRange) int { return a.users.Start.Compare(b.users.Start) })
}

func (s *changeSet) visitRanges(visit func(changes export.View, users wire.Range, sinceIndex uint64) error) (err error) {
	for index := 0; index < len(s.ranges) && err == nil; index++ {
		err = visit(s.ranges[index].view, s.ranges[index].users, s.ranges[index].sinceIndex)
	}
	return err
}

func (s *changeSet) writeLayer(ctx context.Context) (*delta, error) {
	s.divideRange()
	if err := s.copyBlobs(ctx); err != nil {
		return nil, err
	}
	users := s.chain.entry.Range
	added := &delta{RoundID: s.bundler.roundID, Position: newCopyPosition(s.view, users), LostSpans: s.view.GetLostSpans().SelectUsers(users), Deferred: s.deferred}
	records, catalog := segmentWriter{bundler: s.bundler, targetBytes: recentSegmentBytes}, segmentWriter{bundler: s.bundler}
	if s.isRollup {
		records.targetBytes = targetSegmentBytes
	}
	writeItem := func(source *export.Item, isDamaged bool) error {
		next := s.convertItem(source, isDamaged)
		if next.isLost {
			added.IncompleteUsers = append(added.IncompleteUsers, ObjectAddress{User: next.User})
		}
		_, err := records.addItem(ctx, &next)
		if err == nil && len(next.blobs) > 0 {
			_, err = catalog.addItem(ctx, next.stripPayload())
		}
		return err
	}
	isSelected := func(user wire.StorageID, _ storageapi.Revision) bool { return !s.omittedUsers[user] }
	err := s.visitRanges(func(changes export.View, users wire.Range, _ uint64) error {
		return changes.VisitItems(ctx, users, isSelected, writeItem)
	})
	if err == nil {
		err = records.flushSegment(ctx)
	}
	if err == nil {
		err = catalog.flushSegment(ctx)
	}
	added.Layer = Layer{Records: records.segments, Catalog: catalog.segments}
	return added, err
}

func (s *changeSet) convertItem(source *export.Item, isDamaged bool) item {
	converted := item{Item: *source, isLost: isDamaged, hasLocations: len(source.Record.Blobs) > 0}
	for _, blob := range source.Record.Blobs {
		copied, exists := s.blobs[userBlob{source.User, blob.ID}]
		converted.blobs, converted.isLost = append(converted.blobs, copied), converted.isLost || !exists
	}
	if converted.isLost {
		converted.blobs, converted.Record = nil, storageapi.Record{Key: source.Record.Key, Revision: source.Record.Revision}
	}
	return converted
}
