package layers

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A user's catalog costs about as much to read as maxUncheckedChunkCount chunks. Fewer chunks
	// of new records are copied without that read, although a rename may have moved them from the base.
	maxUncheckedChunkCount = 8
	// A user with more new chunks than maxUndeferredChunkCount is copied after the others, within the time limit.
	maxUndeferredChunkCount = 256
	// minSmallUserTimeLimit is the least time limit for the other users.
	minSmallUserTimeLimit = 10 * time.Second
	// maxOutageCount is the number of deltas after which the record of an unavailable chunk is stored as
	// lost, so that the user's other objects are protected again. Later deltas keep trying to copy it.
	maxOutageCount = 20
)

// chainBlobs holds the copies of blobs that a writer knows without reading the base.
type chainBlobs struct {
	// stored holds those of all deltas if isLoaded is set, and otherwise of those that the writer has added.
	stored   map[userBlob]blobCopy
	isLoaded bool
	// pending holds the copies that no delta may name yet. Some of their parts may be zero.
	pending map[userBlob]blobCopy
	// isAbsentFromBase marks those of pending that findInBase has looked for.
	isAbsentFromBase map[userBlob]bool
}

// missingBlobs are the blobs of one user that no delta has.
type missingBlobs struct {
	user       wire.StorageID
	sinceIndex uint64
	blobs      []*missingBlob
	chunkCount uint64
	// hasOldWrite means that a record with one of the blobs was only moved or updated since sinceIndex.
	hasOldWrite bool
}

type missingBlob struct {
	storageapi.BlobRef
	revision storageapi.Revision
	// isRetry means that the chain already stores the record as lost, so the blob defers nobody.
	isRetry bool
	// inheritedParts are the indexes of the parts that an earlier request has written.
	inheritedParts []int
	// err is why a part was not copied. The mutex of the transfer guards it.
	err error
}

// copyBlobs sets the blobs, the omitted users and the deferred users of s.
func (s *changeSet) copyBlobs(ctx context.Context) error {
	s.blobs, s.blobErrors, s.omittedUsers = map[userBlob]blobCopy{}, map[userBlob]error{}, map[wire.StorageID]bool{}
	users, err := s.findMissingBlobs(ctx)
	if err != nil {
		return err
	}
	known := s.chain.blobs
	earlierAbsent := known.isAbsentFromBase
	known.isAbsentFromBase = map[userBlob]bool{}
	for _, missing := range users {
		for _, blob := range missing.blobs {
			if key := (userBlob{missing.user, blob.ID}); earlierAbsent[key] {
				known.isAbsentFromBase[key] = true
			}
		}
	}
	err = s.findInBase(ctx, users, func(missing *missingBlobs) bool {
		return missing.hasOldWrite || missing.chunkCount > maxUncheckedChunkCount
	})
	if err != nil {
		return err
	}
	s.preparePending(users)
	for _, group := range s.orderTransfers(users) {
		if err := s.transferBlobs(ctx, group); err != nil {
			return err
		}
	}
	err = s.findInBase(ctx, users, func(missing *missingBlobs) bool {
		return slices.ContainsFunc(missing.blobs, func(blob *missingBlob) bool { return blob.err != nil && !errors.Is(blob.err, errTimeLimit) })
	})
	if err == nil {
		err = s.checkInheritedParts(ctx, users)
	}
	deferred := map[wire.StorageID]deferredUser{}
	for _, earlier := range s.chain.listDeferred() {
		deferred[earlier.Position.User] = earlier
	}
	for index := 0; index < len(users) && err == nil; index++ {
		err = s.settleUser(users[index], deferred)
	}
	return err
}

// preparePending keeps the pending copies that users need, and adds those that they lack.
func (s *changeSet) preparePending(users []*missingBlobs) {
	pending := map[userBlob]blobCopy{}
	for _, missing := range users {
		for _, blob := range missing.blobs {
			key := userBlob{missing.user, blob.ID}
			if pending[key] = s.chain.blobs.pending[key]; pending[key].chunkCount != blob.ChunkCount {
				pending[key] = blobCopy{id: blob.ID, chunkCount: blob.ChunkCount, jobID: s.bundler.roundID, parts: make([]blobPart, countParts(blob.ChunkCount))}
			}
			for partIndex, part := range pending[key].parts {
				if part != (blobPart{}) {
					blob.inheritedParts = append(blob.inheritedParts, partIndex)
				}
			}
		}
	}
	s.chain.blobs.pending = pending
}

// transferGroup is the arguments of transferBlobs.
type transferGroup struct {
	users    []*missingBlobs
	deadline time.Time
	// minWeight is the weight of the transfers that may start despite the deadline, in addition to the first one.
	minWeight int64
}

// orderTransfers returns the users with few new chunks, those with many, and those with only retries. In
// the first two groups the user who has waited longest comes first.
func (s *changeSet) orderTransfers(users []*missingBlobs) (groups [3]transferGroup) {
	small, large, retried := &groups[0], &groups[1], &groups[2]
	if s.timeLimit > 0 {
		large.deadline = s.startedAt.Add(s.timeLimit)
		small.deadline = s.startedAt.Add(max(s.timeLimit, minSmallUserTimeLimit))
		// A delta may get its turn after the deadline. Transfers that run together take about as long as one.
		small.minWeight, retried.deadline = maxTransferChunkCount, large.deadline
	}
	for _, missing := range slices.SortedStableFunc(slices.Values(users), func(a, b *missingBlobs) int { return cmp.Compare(a.sinceIndex, b.sinceIndex) }) {
		switch {
		case !slices.ContainsFunc(missing.blobs, func(blob *missingBlob) bool { return !blob.isRetry }):
			retried.users = append(retried.users, missing)
		case missing.chunkCount > maxUndeferredChunkCount:
			large.users = append(large.users, missing)
		default:
			small.users = append(small.users, missing)
		}
	}
	// Chunks that stay unavailable must not use the time limit in every round.
	rand.Shuffle(len(retried.users), func(a, b int) { retried.users[a], retried.users[b] = retried.users[b], retried.users[a] })
	return groups
}

// checkInheritedParts confirms that the parts from earlier requests exist, before a delta names them. Those
// requests may have seen another mount, and a prune may have followed them.
func (s *changeSet) checkInheritedParts(ctx context.Context, users []*missingBlobs) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentReadCount)
	for _, missing := range users {
		if missing.countErrors(errTimeLimit) > 0 {
			continue
		}
		for _, blob := range missing.blobs {
			copied := s.chain.blobs.pending[userBlob{missing.user, blob.ID}]
			checks.Go(func() error {
				for _, partIndex := range blob.inheritedParts {
					if err := copied.describePart(missing.user, partIndex).checkSize(ctx, s.bundler.files); IsDamage(err) {
						copied.parts[partIndex], blob.err = blobPart{}, cmp.Or(blob.err, errTimeLimit)
					} else if err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return checks.Wait()
}

// loadStoredBlobs reads the blobs of the deltas of c, unless they are known or c has stubs.
func (c *cachedChain) loadStoredBlobs(ctx context.Context, reader *Reader) error {
	if c.blobs.isLoaded || c.hasStubs {
		return nil
	}
	stored, err := reader.readDeltaBlobs(ctx, c.listDeltas(), c.entry.Range)
	if err == nil {
		c.blobs.stored, c.blobs.isLoaded = stored, true
	}
	return err
}

// findMissingBlobs returns their users in order, and adds the other blobs of the changed records to s.blobs.
func (s *changeSet) findMissingBlobs(ctx context.Context) (users []*missingBlobs, _ error) {
	known, isListed := s.chain.blobs, map[userBlob]bool{}
	incarnation := placement.GetIncarnationOrder(s.chain.base.Lineage.Incarnation)
	err := s.visitRanges(func(changes export.View, part wire.Range, sinceIndex uint64) error {
		return changes.VisitBlobRecords(part, func(next *export.Item) error {
			if !s.isSelected(next.User, next.Record.Revision, sinceIndex) {
				return nil
			} else if err := s.chain.loadStoredBlobs(ctx, s.reader); err != nil {
				return err
			}
			for _, blob := range next.Record.Blobs {
				key := userBlob{next.User, blob.ID}
				if stored, exists := known.stored[key]; exists && stored.chunkCount == blob.ChunkCount {
					s.blobs[key] = stored
					continue
				}
				if len(users) == 0 || users[len(users)-1].user != next.User {
					users = append(users, &missingBlobs{user: next.User, sinceIndex: sinceIndex})
				}
				missing, write := users[len(users)-1], next.Record.Attributes.Stamps.Write
				missing.hasOldWrite = missing.hasOldWrite || write.Incarnation != incarnation || storageapi.GetEntryIndex(write.Revision) <= sinceIndex
				if !isListed[key] {
					isListed[key], missing.chunkCount = true, missing.chunkCount+uint64(blob.ChunkCount)
					missing.blobs = append(missing.blobs, &missingBlob{
						BlobRef: blob, revision: next.Record.Revision, isRetry: s.isRetry(next.User, next.Record.Revision, sinceIndex),
					})
				}
			}
			return nil
		})
	})
	return users, err
}

// findInStubs adds those of needed that the unread deltas have to s.blobs. A new leader reads them only then, like the base.
func (s *changeSet) findInStubs(ctx context.Context, needed map[userBlob]uint32) error {
	if !s.chain.hasStubs || len(needed) == 0 {
		return nil
	} else if s.releaseSlot != nil {
		defer s.releaseSlot()()
	}
	err := s.chain.replaceStubs(ctx, s.reader, nil)
	if err == nil {
		err = s.chain.loadStoredBlobs(ctx, s.reader)
	}
	for key, chunkCount := range needed {
		if stored, exists := s.chain.blobs.stored[key]; exists && stored.chunkCount == chunkCount {
			s.blobs[key] = stored
			delete(needed, key)
		}
	}
	return err
}

// findInBase moves the blobs that the base or an unread delta has to s.blobs, from those of users that isIncluded accepts.
func (s *changeSet) findInBase(ctx context.Context, users []*missingBlobs, isIncluded func(*missingBlobs) bool) error {
	isAbsent, needed := s.chain.blobs.isAbsentFromBase, map[userBlob]uint32{}
	for _, missing := range users {
		if !isIncluded(missing) {
			continue
		}
		for _, blob := range missing.blobs {
			if key := (userBlob{missing.user, blob.ID}); !isAbsent[key] {
				needed[key] = blob.ChunkCount
			}
		}
	}
	if err := s.findInStubs(ctx, needed); err != nil {
		return err
	}
	var ids []wire.StorageID
	for key := range needed {
		ids = append(ids, key.user)
	}
	slices.SortFunc(ids, wire.StorageID.Compare)
	readCatalog := func(users wire.Range) elementSequence { return s.reader.mergeCatalog(ctx, s.chain.base, users) }
	err := s.reader.visitUsers(ctx, slices.Compact(ids), readCatalog, func(stored *item) {
		for _, blob := range stored.blobs {
			if key := (userBlob{stored.User, blob.id}); needed[key] == blob.chunkCount {
				s.blobs[key] = blob
			}
		}
	})
	if err != nil {
		return err
	}
	for _, missing := range users {
		missing.blobs = slices.DeleteFunc(missing.blobs, func(blob *missingBlob) bool {
			key := userBlob{missing.user, blob.ID}
			_, exists := s.blobs[key]
			if _, isNeeded := needed[key]; exists {
				missing.chunkCount -= uint64(blob.ChunkCount)
			} else if isNeeded {
				isAbsent[key] = true
			}
			return exists
		})
	}
	return nil
}

// transferBlobs writes the parts that the pending copies of the group's users lack, until its
// deadline unless that is zero. It fails only if the repository or the partition does.
func (s *changeSet) transferBlobs(ctx context.Context, group transferGroup) error {
	transfers, ctx := errgroup.WithContext(ctx)
	slots, startedWeight := semaphore.NewWeighted(maxTransferChunkCount), int64(0)
	var mutex sync.Mutex
	recordError := func(blob *missingBlob, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		blob.err = err
	}
	for _, missing := range group.users {
		for _, blob := range missing.blobs {
			copied := s.chain.blobs.pending[userBlob{missing.user, blob.ID}]
			for partIndex := range copied.parts {
				if copied.parts[partIndex] != (blobPart{}) {
					continue
				}
				weight := getTransferWeight(copied.countPartChunks(partIndex))
				if startedWeight > 0 && startedWeight+weight > group.minWeight && !group.deadline.IsZero() && time.Now().After(group.deadline) {
					recordError(blob, errTimeLimit)
					break
				} else if err := slots.Acquire(ctx, weight); err != nil {
					return errors.Join(transfers.Wait(), err)
				}
				startedWeight += weight
				transfers.Go(func() error {
					defer slots.Release(weight)
					content, err := buildPart(ctx, s.view, missing.user, blob.BlobRef, partIndex)
					if IsDamage(err) || errors.Is(err, wire.ErrErased) || errors.Is(err, export.ErrChunkUnavailable) {
						recordError(blob, err)
						return nil
					} else if err == nil {
						err = writePart(ctx, s.bundler.files, copied.formatPartName(missing.user, partIndex), content)
					}
					if err == nil {
						copied.parts[partIndex] = newBlobPart(content)
					}
					return err
				})
			}
		}
	}
	return transfers.Wait()
}

// countErrors counts the blobs that are no retries, and have failed with target.
func (m *missingBlobs) countErrors(target error) (count int64) {
	for _, blob := range m.blobs {
		if !blob.isRetry && errors.Is(blob.err, target) {
			count++
		}
	}
	return count
}

// settleUser omits the user of missing, or adds the blobs that were copied to s.blobs. earlier holds the deferred users of the chain.
func (s *changeSet) settleUser(missing *missingBlobs, earlier map[wire.StorageID]deferredUser) error {
	if slices.ContainsFunc(missing.blobs, func(blob *missingBlob) bool { return errors.Is(blob.err, wire.ErrErased) }) {
		s.omittedUsers[missing.user] = true // A later delta has the fence.
		return nil
	}
	deferred, wasDeferred := earlier[missing.user]
	if !wasDeferred {
		deferred = deferredUser{Position: ObjectAddress{User: missing.user}, SinceIndex: s.chain.getLogIndex(), CopiedFrom: s.chain.entry.Chain.CopiedFrom}
	}
	unavailableCount, lateCount := missing.countErrors(export.ErrChunkUnavailable), missing.countErrors(errTimeLimit)
	if unavailableCount > 0 {
		deferred.OutageCount++
	}
	if !s.isRollup && (lateCount > 0 || unavailableCount > 0 && deferred.OutageCount < maxOutageCount) {
		s.omittedUsers[missing.user], s.deferred = true, append(s.deferred, deferred)
		s.deferredObjectCount += lateCount + unavailableCount
		return nil
	}
	for _, blob := range missing.blobs {
		switch key := (userBlob{missing.user, blob.ID}); {
		case blob.err == nil:
			s.blobs[key] = s.chain.blobs.pending[key]
		case s.isRollup && errors.Is(blob.err, export.ErrChunkUnavailable) && storageapi.GetEntryIndex(blob.revision) > deferred.SinceIndex:
			return blob.err // A recent delta that the rollup would replace may get this blob.
		default:
			s.blobErrors[key] = blob.err
		}
	}
	return nil
}
