package layers

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// omissionSet holds the records that a chain stores as lost. Each delta tries to copy them again. The value of
// a revision is true if one of its chunks was only unavailable, and false if the cluster had no intact copy.
type omissionSet map[wire.StorageID]map[storageapi.Revision]bool

func (o omissionSet) addRecord(user wire.StorageID, revision storageapi.Revision, isUnavailable bool) {
	if o[user] == nil {
		o[user] = map[storageapi.Revision]bool{}
	}
	o[user][revision] = o[user][revision] || isUnavailable
}

func (o omissionSet) hasRecord(user wire.StorageID, revision storageapi.Revision) bool {
	_, exists := o[user][revision]
	return exists
}

func (o omissionSet) countRecords() (unavailableCount, lostCount int64) {
	for _, revisions := range o {
		for _, isUnavailable := range revisions {
			if isUnavailable {
				unavailableCount++
			} else {
				lostCount++
			}
		}
	}
	return unavailableCount, lostCount
}

// includesUnavailable reports whether o has each unavailable record of other.
func (o omissionSet) includesUnavailable(other omissionSet) bool {
	for user, revisions := range other {
		for revision, isUnavailable := range revisions {
			if isUnavailable && !o.hasRecord(user, revision) {
				return false
			}
		}
	}
	return true
}

func (o omissionSet) listUsers() []wire.StorageID {
	return slices.SortedFunc(maps.Keys(o), wire.StorageID.Compare)
}

// readOmissions returns the records that the layers of c store as lost. It reads nothing unless a layer has an incomplete user.
func (r *Reader) readOmissions(ctx context.Context, c *chain) (omissionSet, error) {
	index, candidates := c.base, omissionSet{}
	index.Layers, index.IncompleteUsers = slices.Clip(index.Layers), slices.Clip(index.IncompleteUsers)
	for _, next := range c.listDeltas() {
		index.addLayer(next.Layer)
		index.IncompleteUsers = append(index.IncompleteUsers, next.IncompleteUsers...)
	}
	for _, address := range index.clip(c.entry.Range).IncompleteUsers {
		candidates[address.User] = nil
	}
	omissions := omissionSet{}
	return omissions, r.visitUsers(ctx, candidates.listUsers(), func(users wire.Range) elementSequence { return r.mergeRecords(ctx, index, users) },
		func(stored *item) {
			if stored.isLost {
				omissions.addRecord(stored.User, stored.Record.Revision, c.entry.Chain.DeferredObjects > 0)
			}
		})
}

// elementSequence is a result of mergeRecords or mergeCatalog.
type elementSequence = func(yield func(element, error) bool)

// visitUsers passes visit the items of the sorted users, one at a time. It reads groups of consecutive users
// concurrently, so the number of serial requests does not grow with the number of users.
func (r *Reader) visitUsers(ctx context.Context, users []wire.StorageID, readRange func(wire.Range) elementSequence, visit func(*item)) error {
	const maxGroupCount = 4 * maxConcurrentReadCount
	var reads errgroup.Group
	var mutex sync.Mutex
	reads.SetLimit(maxConcurrentReadCount)
	for group := range slices.Chunk(users, len(users)/maxGroupCount+1) {
		reads.Go(func() error {
			for next, err := range readRange(GetUserRange(group[0], group[len(group)-1])) {
				if err != nil {
					return err
				}
				if _, isListed := slices.BinarySearchFunc(group, next.address.User, wire.StorageID.Compare); isListed && next.item != nil {
					mutex.Lock()
					visit(next.item)
					mutex.Unlock()
				}
			}
			return ctx.Err()
		})
	}
	return reads.Wait()
}

// isRetry reports whether a record is selected only because the chain stores it as lost.
func (s *changeSet) isRetry(user wire.StorageID, revision storageapi.Revision, sinceIndex uint64) bool {
	return storageapi.GetEntryIndex(revision) <= sinceIndex && s.chain.omissions.hasRecord(user, revision)
}

// isSelected reports whether the layer may hold an item of a range whose changes begin after sinceIndex.
func (s *changeSet) isSelected(user wire.StorageID, revision storageapi.Revision, sinceIndex uint64) bool {
	return s.chain.omissions[user] == nil || storageapi.GetEntryIndex(revision) > sinceIndex || s.chain.omissions.hasRecord(user, revision)
}

// recordOmission adds source, which the layer cannot store intact, to s.omissions.
func (s *changeSet) recordOmission(source *export.Item) {
	isUnavailable := slices.ContainsFunc(source.Record.Blobs, func(blob storageapi.BlobRef) bool {
		err := s.blobErrors[userBlob{source.User, blob.ID}]
		return errors.Is(err, export.ErrChunkUnavailable) || errors.Is(err, errTimeLimit) && s.chain.omissions[source.User][source.Record.Revision]
	})
	s.omissions.addRecord(source.User, source.Record.Revision, isUnavailable)
}

// finishOmissions keeps the omissions of the users whom the layer leaves out, and returns the users who no longer have any.
func (s *changeSet) finishOmissions() (completed []ObjectAddress) {
	for _, user := range s.chain.omissions.listUsers() {
		if s.omittedUsers[user] {
			s.omissions[user] = s.chain.omissions[user]
		} else if s.omissions[user] == nil {
			completed = append(completed, ObjectAddress{User: user})
		}
	}
	return completed
}
