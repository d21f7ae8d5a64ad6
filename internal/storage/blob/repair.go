package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	peerTimeout = 10 * time.Second
	// maxCopyingBytes fills one batch while the previous one is being synced. A chunk counts as
	// blobapi.MaxChunkBytes until it has arrived, and then as at least minCopyBytes.
	maxCopyingBytes = 6 * blobapi.MaxChunkBytes
	minCopyBytes    = 32 << 10
	// The copy of a sealed volume may instead take its disk's share of maxNodeCopyingBytes. With few
	// disks a node runs few copies, and the latency of their fetches would bound the repair.
	maxNodeCopyingBytes = 24 * blobapi.MaxChunkBytes
	// inFlightDelay lets the third copy of a recent chunk arrive from its gateway.
	inFlightDelay = 500 * time.Millisecond
	// maxConcurrentRemovals bounds the unassigned replicas of one disk that are being compared or removed.
	maxConcurrentRemovals = 8
)

// taskBackoff spaces the repetitions of a task at the same generation. Only the delay of a removal doubles.
var taskBackoff = wait.Backoff{MinDelay: 500 * time.Millisecond, MaxDelay: 16 * time.Second}

// task is a replica's synchronization or removal. Only the heartbeat's goroutine starts one.
type task struct {
	isRunning  atomic.Bool
	cancel     context.CancelFunc
	generation uint64
	// The remaining fields belong to the task while it runs.
	finishedAt time.Time
	delay      time.Duration
	// verifiedOffset follows the records that were read back at this generation.
	verifiedOffset int64
}

// startTask runs work unless a task is running or has just run. A later generation cancels that task.
func (r *replica) startTask(generation uint64, work func(*repairEnvironment)) {
	t := &r.task
	if t.isRunning.Load() {
		if t.generation != generation {
			t.cancel()
		}
		return
	}
	if t.generation != generation {
		t.generation, t.delay, t.verifiedOffset = generation, 0, 0
	} else if time.Since(t.finishedAt) < t.delay {
		return
	}
	ctx, cancel := context.WithCancel(r.disk.ctx)
	t.cancel = cancel
	t.isRunning.Store(true)
	r.disk.startTask(func() {
		defer t.isRunning.Store(false)
		defer cancel()
		if r.waitUntilLoaded(ctx) == nil {
			work(&repairEnvironment{replica: r, ctx: ctx})
		}
		t.finishedAt = time.Now()
	})
}

func (r *replica) startSynchronization(order blobapi.SyncOrder) {
	r.startTask(order.Generation, func(environment *repairEnvironment) {
		previous := r.state.GetReport()
		r.state.Synchronize(order, environment)
		r.task.delay = taskBackoff.MinDelay
		if r.state.GetReport().SyncedGeneration != previous.SyncedGeneration {
			sendSignal(r.disk.store.heartbeatRequests)
		}
	})
}

// startRemovals removes the unassigned replicas whose content the members hold.
func (d *disk) startRemovals() {
	// A removal that fails reopens the disk, which would then count as working.
	if d.health.describeProblem() != "" {
		return
	}
	runningCount := 0
	for _, r := range d.listReplicas() {
		assignment := r.getAssignment()
		// Sectors that failed to read may hold the only copy of a chunk.
		if !assignment.IsUnassigned() || r.readErrors.isPending() || runningCount == maxConcurrentRemovals {
			continue
		}
		r.startTask(assignment.Volume.Generation, func(environment *repairEnvironment) {
			r.task.delay = taskBackoff.GetNextDelay(r.task.delay)
			if r.verifyDamagedChunks() != nil || r.readErrors.isPending() || !r.state.PrepareRemoval(environment) {
				return
			}
			err := r.checkFilesAreLoaded()
			if err == nil {
				err = r.removeFiles()
			}
			if err != nil {
				d.cancel(fmt.Errorf("remove volume %s: %w", r.volume, err))
				return
			}
			d.forgetReplica(r)
			d.metrics.removedReplicas.Inc()
			sendSignal(d.store.heartbeatRequests)
		})
		if r.task.isRunning.Load() {
			runningCount++
		}
	}
}

// repairEnvironment implements protocol.Environment.
type repairEnvironment struct {
	*replica
	ctx context.Context
	// failedSources holds the disks that did not answer a request for a chunk.
	failedSources sync.Map
}

func (e *repairEnvironment) callPeer(target blobapi.Target, method wire.Method, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(e.ctx, peerTimeout)
	defer cancel()
	config := &e.disk.store.config
	return config.Endpoint.Call(ctx, config.Volumes.GetMap().GetDisk(target.Disk).Node, transport.LaneBulk, method, append(target.Append(nil), body...))
}

func (e *repairEnvironment) ListDifferences(targets []blobapi.Target, digests *protocol.Digests) []*protocol.Listing {
	listings := make([]*protocol.Listing, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			var err error
			if listings[index], err = e.fetchListing(target, digests); err != nil {
				e.logCopyFailure("listing a replica failed", err)
			}
		})
	}
	calls.Wait()
	return listings
}

// logCopyFailure warns at most once a minute for each disk. It does not warn of a peer that is down, which the status shows.
func (e *repairEnvironment) logCopyFailure(message string, err error) {
	e.disk.health.recordCopyFailure(message, err)
	if errors.Is(err, wire.ErrUnavailable) || errors.Is(err, wire.ErrStale) {
		e.disk.logger.Debug("a volume was not copied", "cause", message, "volume", e.volume.String(), "error", err)
		return
	}
	e.disk.failureLog.Do(func() {
		e.disk.logger.Warn("a volume was not copied", "cause", message, "volume", e.volume.String(), "error", err)
	})
}

func (e *repairEnvironment) fetchListing(target blobapi.Target, digests *protocol.Digests) (*protocol.Listing, error) {
	listing := new(protocol.Listing)
	for bucket := uint64(0); bucket < protocol.BucketCount; {
		reply, err := e.callPeer(target, blobapi.MethodListDifferencesPage, digests.Append(wire.AppendUvarint(nil, bucket)))
		if err != nil {
			return nil, err
		}
		decoder := wire.NewDecoder(reply)
		bucket = decoder.Uvarint()
		page, err := protocol.DecodeListing(decoder.Next(decoder.Remaining()))
		if err != nil {
			return nil, err
		}
		listing.AddPage(page)
	}
	return listing, nil
}

func (e *repairEnvironment) StoreDecisions(decisions []blobapi.Decision) {
	for batch := range slices.Chunk(decisions, blobapi.MaxListLength) {
		if e.storeDecisions(batch) != nil {
			return
		}
	}
}

func (e *repairEnvironment) CopyChunks(chunks []protocol.MissingChunk) {
	class, maxBytes := iosched.Repair, max(maxNodeCopyingBytes/max(len(e.disk.store.directories), 1), maxCopyingBytes)
	if len(chunks) > 0 && e.getAssignment().Volume.IsWritable() {
		// A batch that paused for the foreground would delay the uploads behind it.
		class, maxBytes = iosched.Foreground, maxCopyingBytes
		_ = wait.Sleep(e.ctx, inFlightDelay)
	}
	copies, ctx := errgroup.WithContext(e.ctx)
	memory := semaphore.NewWeighted(int64(maxBytes))
	for index, chunk := range chunks {
		if ctx.Err() != nil || e.disk.availableBytes.Load() <= 0 {
			break
		}
		if state := e.state.Find(chunk.ID).State; state != blobapi.ChunkIntact && state != blobapi.ChunkDeleted {
			// Consecutive chunks come from one source, so that its reads stay sequential.
			const runLength = 4
			if memory.Acquire(ctx, blobapi.MaxChunkBytes) == nil {
				copies.Go(func() error { return e.copyChunk(chunk, index/runLength, class, memory) })
			}
		}
	}
	if err := copies.Wait(); err != nil {
		e.logCopyFailure("storing a copied chunk failed", err)
	}
}

// copyChunk fails only if the local disk does. It releases blobapi.MaxChunkBytes of memory.
func (e *repairEnvironment) copyChunk(chunk protocol.MissingChunk, firstSource int, class iosched.Class, memory *semaphore.Weighted) error {
	heldBytes := int64(blobapi.MaxChunkBytes)
	defer func() { memory.Release(heldBytes) }()
	for attempt := range chunk.Sources {
		source := chunk.Sources[(firstSource+attempt)%len(chunk.Sources)]
		if _, hasFailed := e.failedSources.Load(source.Disk); hasFailed {
			continue
		}
		reply, err := e.callPeer(source, blobapi.MethodCopyChunk, chunk.ID.Append(nil))
		if errors.Is(err, wire.ErrConflict) {
			// The stamp is not known, and the next synchronization copies it.
			return e.storeDecisions(blobapi.NewDeletions(chunk.ID.Upload))
		} else if wire.IsTransient(err) {
			e.failedSources.Store(source.Disk, true)
			e.disk.health.recordCopyFailure("fetching a chunk failed", err)
		}
		decoder := wire.NewDecoder(reply)
		if header := blobapi.DecodeChunkHeader(decoder); decoder.Err() == nil && header.ChunkID == chunk.ID && decoder.Remaining() <= blobapi.MaxChunkBytes {
			defer bufferpool.Put(reply)
			heldBytes = min(max(int64(cap(reply)), minCopyBytes), blobapi.MaxChunkBytes)
			memory.Release(blobapi.MaxChunkBytes - heldBytes)
			if class == iosched.Repair {
				// The size is known only now. The memory that this copy holds delays the next ones.
				config := &e.disk.store.config
				_ = config.Endpoint.GetMonitor().WaitForBandwidth(e.ctx, config.Volumes.GetMap().GetDisk(source.Disk).Node, len(reply))
			}
			e.disk.metrics.copiedBytes.Add(float64(decoder.Remaining()))
			return e.storeChunk(header, reply[decoder.Offset():], class)
		}
	}
	return nil
}

func (e *repairEnvironment) VerifyChunks() bool {
	return e.ctx.Err() == nil && e.verifyChunks(e.ctx, iosched.Repair, e.task.verifiedOffset, func(batch protocol.Range) error {
		e.task.verifiedOffset = batch.End
		return e.ctx.Err()
	}) == nil
}
