package layers

import (
	"context"
	"maps"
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
	// startedAt, timeLimit and releaseSlot are as in DeltaRequest.
	releaseSlot func() func()
	startedAt   time.Time
	timeLimit   time.Duration
	// isRollup means that no user can be deferred.
	isRollup bool

	ranges []changedRange
	// blobs holds the copy of each blob that a changed record refers to, unless it is lost.
	blobs map[userBlob]blobCopy
	// blobErrors says why the others have no copy, and writtenBlobs holds those that the layer names.
	blobErrors   map[userBlob]error
	writtenBlobs map[userBlob]blobCopy
	// omissions replaces that of the chain.
	omissions omissionSet
	// omittedUsers are deferred, or were erased after the view was opened.
	omittedUsers        map[wire.StorageID]bool
	deferred            []deferredUser
	deferredObjectCount int64
	// copies reads the chain from the first damaged record of a rollup on. copiedItems are its records at copiedAddress.
	copies        *itemCursor
	copiedAddress ObjectAddress
	copiedItems   []item
}

// changedRange is a view of the changes of users after sinceIndex.
type changedRange struct {
	view       export.View
	users      wire.Range
	sinceIndex uint64
}

// divideRange gives each user who is deferred or has an omission a range of its own, whose view begins at an earlier index.
func (s *changeSet) divideRange() {
	sinceIndexes := map[wire.StorageID]uint64{}
	for user := range s.chain.omissions {
		sinceIndexes[user] = s.sinceIndex
	}
	for _, deferred := range s.chain.listDeferred() {
		if !s.isRollup {
			sinceIndexes[deferred.Position.User] = deferred.SinceIndex
		}
	}
	var separate []wire.Range
	for _, user := range slices.SortedFunc(maps.Keys(sinceIndexes), wire.StorageID.Compare) {
		users, viewIndex := GetUserRange(user, user), sinceIndexes[user]
		for revision := range s.chain.omissions[user] {
			viewIndex = min(viewIndex, max(storageapi.GetEntryIndex(revision), 1)-1)
		}
		separate, s.ranges = append(separate, users), append(s.ranges, changedRange{s.view.SelectChanges(viewIndex), users, sinceIndexes[user]})
	}
	for _, users := range s.chain.entry.Range.ListGaps(separate) {
		s.ranges = append(s.ranges, changedRange{s.view.SelectChanges(s.sinceIndex), users, s.sinceIndex})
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
	defer func() {
		if s.copies != nil {
			s.copies.close()
		}
	}()
	if err := s.copyBlobs(ctx); err != nil {
		return nil, err
	}
	users := s.chain.entry.Range
	added := &delta{RoundID: s.bundler.roundID, Position: newCopyPosition(s.view, users), LostSpans: s.view.GetLostSpans().SelectUsers(users), Deferred: s.deferred}
	records, catalog := segmentWriter{bundler: s.bundler, targetBytes: recentSegmentBytes}, segmentWriter{bundler: s.bundler}
	if s.isRollup {
		records.targetBytes = targetSegmentBytes
	}
	s.writtenBlobs, s.omissions = map[userBlob]blobCopy{}, omissionSet{}
	err := s.visitRanges(func(changes export.View, users wire.Range, sinceIndex uint64) error {
		isSelected := func(user wire.StorageID, revision storageapi.Revision) bool {
			return !s.omittedUsers[user] && s.isSelected(user, revision, sinceIndex)
		}
		return changes.VisitItems(ctx, users, isSelected, func(source *export.Item, isDamaged bool) error {
			next := s.convertItem(source, isDamaged)
			if isDamaged && s.isRollup {
				if err := s.reuseIntactCopy(ctx, &next); err != nil {
					return err
				}
			}
			if next.isLost {
				if s.recordOmission(source); s.isRetry(source.User, source.Record.Revision, sinceIndex) {
					return nil
				}
				added.IncompleteUsers = append(added.IncompleteUsers, ObjectAddress{User: next.User})
			}
			for _, blob := range next.blobs {
				s.writtenBlobs[userBlob{next.User, blob.id}] = blob
			}
			_, err := records.addItem(ctx, &next)
			if err == nil && len(next.blobs) > 0 {
				_, err = catalog.addItem(ctx, next.stripPayload())
			}
			return err
		})
	})
	added.CompletedUsers = s.finishOmissions()
	if err == nil {
		err = records.flushSegment(ctx)
	}
	if err == nil {
		err = catalog.flushSegment(ctx)
	}
	added.Layer = Layer{Records: records.segments, Catalog: catalog.segments}
	return added, err
}

// reuseIntactCopy replaces lost with the chain's copy of the same revision, if a delta that the rollup replaces has one.
func (s *changeSet) reuseIntactCopy(ctx context.Context, lost *item) error {
	address := lost.getAddress()
	if s.copies == nil {
		s.copies = newItemCursor(s.reader.mergeRecords(ctx, s.chain.buildIndex(), wire.Range{Start: lost.User, End: s.chain.entry.Range.End}))
	}
	if address != s.copiedAddress {
		s.copiedAddress, s.copiedItems = address, nil
		err := s.copies.visitSpan(address, address, func(stored *item) error {
			s.copiedItems = append(s.copiedItems, *stored)
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, stored := range s.copiedItems {
		if !stored.isLost && stored.Record.Revision == lost.Record.Revision && slices.Equal(stored.Record.Key, lost.Record.Key) {
			*lost = stored
		}
	}
	return nil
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
