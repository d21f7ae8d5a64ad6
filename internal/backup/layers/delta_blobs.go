package layers

import (
	"context"
	"errors"
	"maps"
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
	// A user with more new chunks than maxUndeferredChunkCount is copied last, within the time limit.
	maxUndeferredChunkCount = 256
	// maxOutageCount is the number of deltas after which the record of an unavailable chunk is stored as
	// lost, so that the user's other objects are protected again.
	maxOutageCount = 20
)

// chainBlobs holds the copies of blobs that a writer knows without reading the base.
type chainBlobs struct {
	// stored holds those of the deltas. It is nil until they are read.
	stored map[userBlob]blobCopy
	// pending holds the copies that no delta may name yet. Some of their parts may be zero.
	pending map[userBlob]blobCopy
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
	// err is why a part was not copied. The mutex of the transfer guards it.
	err error
}

// copyBlobs sets the blobs, the omitted users and the deferred users of s.
func (s *changeSet) copyBlobs(ctx context.Context) error {
	s.blobs, s.omittedUsers = map[userBlob]blobCopy{}, map[wire.StorageID]bool{}
	deadline := time.Now().Add(s.timeLimit)
	users, err := s.findMissingBlobs(ctx)
	if err != nil {
		return err
	}
	pending := map[userBlob]blobCopy{}
	var smallUsers, largeUsers []*missingBlobs
	for _, missing := range users {
		if missing.hasOldWrite || missing.chunkCount > maxUncheckedChunkCount {
			if err := s.findInBase(ctx, missing); err != nil {
				return err
			}
		}
		for _, blob := range missing.blobs {
			key := userBlob{missing.user, blob.ID}
			if pending[key] = s.chain.blobs.pending[key]; pending[key].chunkCount != blob.ChunkCount {
				pending[key] = blobCopy{id: blob.ID, chunkCount: blob.ChunkCount, jobID: s.bundler.roundID, parts: make([]blobPart, countParts(blob.ChunkCount))}
			}
		}
		if s.timeLimit > 0 && missing.chunkCount > maxUndeferredChunkCount {
			largeUsers = append(largeUsers, missing)
		} else {
			smallUsers = append(smallUsers, missing)
		}
	}
	s.chain.blobs.pending = pending
	if err := s.transferBlobs(ctx, smallUsers, time.Time{}); err != nil {
		return err
	}
	if err := s.transferBlobs(ctx, largeUsers, deadline); err != nil {
		return err
	}
	for _, missing := range users {
		if err := s.settleUser(ctx, missing); err != nil {
			return err
		}
	}
	if s.chain.blobs.stored != nil {
		maps.Copy(s.chain.blobs.stored, s.blobs)
	}
	return nil
}

// findMissingBlobs returns their users in order, and adds the other blobs of the changed records to s.blobs.
func (s *changeSet) findMissingBlobs(ctx context.Context) (users []*missingBlobs, _ error) {
	known, isListed := s.chain.blobs, map[userBlob]bool{}
	incarnation := placement.GetIncarnationOrder(s.chain.base.Lineage.Incarnation)
	err := s.visitRanges(func(changes export.View, part wire.Range, sinceIndex uint64) error {
		return changes.VisitBlobRecords(part, func(next *export.Item) error {
			if known.stored == nil {
				stored, err := s.reader.readDeltaBlobs(ctx, s.chain.listDeltas(), s.chain.entry.Range)
				if err != nil {
					return err
				}
				known.stored = stored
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
					missing.blobs = append(missing.blobs, &missingBlob{BlobRef: blob, revision: next.Record.Revision})
				}
			}
			return nil
		})
	})
	return users, err
}

// findInBase moves the blobs that the base has from missing to s.blobs.
func (s *changeSet) findInBase(ctx context.Context, missing *missingBlobs) error {
	stored := map[storageapi.BlobID]blobCopy{}
	for next, err := range s.reader.mergeCatalog(ctx, s.chain.base, GetUserRange(missing.user, missing.user)) {
		if err != nil {
			return err
		} else if next.item == nil {
			continue
		}
		for _, blob := range next.item.blobs {
			stored[blob.id] = blob
		}
	}
	missing.blobs = slices.DeleteFunc(missing.blobs, func(blob *missingBlob) bool {
		copied, exists := stored[blob.ID]
		if exists = exists && copied.chunkCount == blob.ChunkCount; exists {
			s.blobs[userBlob{missing.user, blob.ID}], missing.chunkCount = copied, missing.chunkCount-uint64(blob.ChunkCount)
		}
		return exists
	})
	return nil
}

// transferBlobs writes the parts that the pending copies of users lack. Unless deadline is zero, it starts
// only one transfer after that. It fails only if the repository or the partition does.
func (s *changeSet) transferBlobs(ctx context.Context, users []*missingBlobs, deadline time.Time) error {
	transfers, ctx := errgroup.WithContext(ctx)
	slots, hasStarted := semaphore.NewWeighted(maxTransferChunkCount), false
	var mutex sync.Mutex
	recordError := func(blob *missingBlob, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		blob.err = err
	}
	for _, missing := range users {
		for _, blob := range missing.blobs {
			copied := s.chain.blobs.pending[userBlob{missing.user, blob.ID}]
			for partIndex := range copied.parts {
				if copied.parts[partIndex] != (blobPart{}) {
					continue
				}
				weight := getTransferWeight(copied.countPartChunks(partIndex))
				if hasStarted && !deadline.IsZero() && time.Now().After(deadline) {
					recordError(blob, errTimeLimit)
					break
				} else if err := slots.Acquire(ctx, weight); err != nil {
					return errors.Join(transfers.Wait(), err)
				}
				hasStarted = true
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

// settleUser omits the user of missing, or adds the blobs that were copied to s.blobs.
func (s *changeSet) settleUser(ctx context.Context, missing *missingBlobs) error {
	countErrors := func(target error) (count int64) {
		for _, blob := range missing.blobs {
			if errors.Is(blob.err, target) {
				count++
			}
		}
		return count
	}
	if countErrors(wire.ErrErased) > 0 {
		s.omittedUsers[missing.user] = true // A later delta has the fence.
		return nil
	}
	if slices.ContainsFunc(missing.blobs, func(blob *missingBlob) bool { return blob.err != nil && !errors.Is(blob.err, errTimeLimit) }) {
		if err := s.findInBase(ctx, missing); err != nil {
			return err
		}
	}
	deferred := deferredUser{Position: ObjectAddress{User: missing.user}, SinceIndex: s.chain.getLogIndex(), CopiedFrom: s.chain.entry.Chain.CopiedFrom}
	for _, earlier := range s.chain.listDeferred() {
		if earlier.Position == deferred.Position {
			deferred = earlier
		}
	}
	unavailableCount, lateCount := countErrors(export.ErrChunkUnavailable), countErrors(errTimeLimit)
	if unavailableCount > 0 {
		deferred.OutageCount++
	}
	if !s.isRollup && (lateCount > 0 || unavailableCount > 0 && deferred.OutageCount < maxOutageCount) {
		s.omittedUsers[missing.user], s.deferred = true, append(s.deferred, deferred)
		s.deferredObjectCount += lateCount + unavailableCount
		return nil
	}
	for _, blob := range missing.blobs {
		key := userBlob{missing.user, blob.ID}
		if blob.err == nil {
			s.blobs[key] = s.chain.blobs.pending[key]
		} else if s.isRollup && errors.Is(blob.err, export.ErrChunkUnavailable) && storageapi.GetEntryIndex(blob.revision) > deferred.SinceIndex {
			return blob.err // A recent delta that the rollup would replace may get this blob.
		}
	}
	return nil
}
