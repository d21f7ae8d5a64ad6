package partition

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// fetchDelay gives the client's own write of a committed chunk time to arrive,
	// and separates attempts after a failure.
	fetchDelay = time.Second
	// Beyond maxExpectedBlobs an inventory replaces the list.
	maxExpectedBlobs        = 1 << 16
	maxParallelChunkFetches = 4
	maxFetchingReplicas     = 4
)

// chunkFetcher tracks the chunks that a replica may lack. A chunk needs only a
// majority to commit, so every replica checks for it afterwards. An inventory
// compares all records with the chunk files.
type chunkFetcher struct {
	requestedInventories atomic.Uint64
	finishedInventories  atomic.Uint64
	// isMissingChunks is set from when a round finds a chunk missing until one succeeds.
	isMissingChunks atomic.Bool

	mutex     sync.Mutex
	expected  []expectedBlob
	isRunning bool
	retryAt   time.Time
}

type expectedBlob struct {
	state.UserBlob
	dueAt time.Time
}

func (f *chunkFetcher) requestInventory() { f.requestedInventories.Add(1) }

func (f *chunkFetcher) isComplete() bool {
	return f.finishedInventories.Load() == f.requestedInventories.Load()
}

func (f *chunkFetcher) expectBlobs(blobs []state.UserBlob) {
	if len(blobs) == 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	dueAt := time.Now().Add(fetchDelay)
	for _, blob := range blobs {
		f.expected = append(f.expected, expectedBlob{UserBlob: blob, dueAt: dueAt})
	}
	if len(f.expected) > maxExpectedBlobs {
		f.expected = nil
		f.requestInventory()
	}
}

// startRound returns the chunks that are due, and whether a round must run. The
// caller then calls finishRound.
func (f *chunkFetcher) startRound(now time.Time) (due []storageapi.ChunkID, mustRun bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isRunning || now.Before(f.retryAt) {
		return nil, false
	}
	for ; len(f.expected) > 0 && !now.Before(f.expected[0].dueAt); f.expected = f.expected[1:] {
		due = slices.AppendSeq(due, storageapi.EnumerateChunks(f.expected[0].User, f.expected[0].Blob))
	}
	f.isRunning = len(due) > 0 || !f.isComplete()
	return due, f.isRunning
}

func (f *chunkFetcher) finishRound(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRunning = false
	if err != nil {
		f.retryAt = time.Now().Add(fetchDelay)
		f.requestInventory()
	}
}

// startChunkFetches starts a round for each replica that needs one.
func (s *Server) startChunkFetches(now time.Time, running chan struct{}) {
	for _, r := range s.listRunningReplicas() {
		due, mustRun := r.fetcher.startRound(now)
		if !mustRun {
			continue
		}
		s.background.Go(func() {
			running <- struct{}{}
			defer func() { <-running }()
			err := r.runFetchRound(due)
			if !wire.IsTransient(err) {
				r.logFailure("fetch missing chunks", err)
			}
			r.fetcher.finishRound(err)
		})
	}
}

func (r *replica) runFetchRound(chunks []storageapi.ChunkID) error {
	inventory := r.fetcher.requestedInventories.Load()
	err := r.ctx.Err()
	if err == nil && inventory != r.fetcher.finishedInventories.Load() {
		chunks, err = r.partition.ListMissingChunks()
	}
	if err != nil {
		return err
	}
	chunks = slices.DeleteFunc(chunks, r.partition.Chunks.Has)
	r.fetcher.isMissingChunks.Store(len(chunks) > 0)
	// Peers have reclaimed a chunk that a majority lacks, because its record has
	// been replaced. If it is lost instead, the scrub reports it.
	if _, err := r.copyMissingChunks(chunks); err != nil {
		return err
	}
	r.fetcher.isMissingChunks.Store(false)
	r.fetcher.finishedInventories.Store(inventory)
	return nil
}

// IsMissingChunks reports whether the replica of partition is known to lack chunks
// of records that it has applied.
func (s *Server) IsMissingChunks(partition wire.PartitionID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	r := s.replicas[partition]
	return r != nil && r.fetcher.isMissingChunks.Load()
}

// copyMissingChunks makes chunks durable on this replica, except for those that a
// majority lacks, which it counts.
func (r *replica) copyMissingChunks(chunks []storageapi.ChunkID) (int64, error) {
	var lostCount atomic.Int64
	fetches, ctx := errgroup.WithContext(r.ctx)
	fetches.SetLimit(maxParallelChunkFetches)
	for _, id := range chunks {
		if ctx.Err() != nil || r.partition.Chunks.Has(id) {
			continue
		}
		fetches.Go(func() error {
			chunk, err := r.fetchChunk(id)
			if errors.Is(err, wire.ErrNotFound) {
				lostCount.Add(1)
				return nil
			}
			if err != nil {
				return err
			}
			return r.server.scheduler.Run(ctx, iosched.Repair, len(chunk), func() error { return r.storeFetchedChunk(id, chunk) })
		})
	}
	err := errors.Join(fetches.Wait(), r.ctx.Err(), r.partition.Chunks.Sync())
	return lostCount.Load(), err
}
