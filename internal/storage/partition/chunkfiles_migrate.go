package partition

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/state"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// A round scans the index from its start, and moves at most maxMigratedBlobs.
	maxMigratedBlobs        = 1024
	maxConcurrentMigrations = 4
	// Between two reclamation passes, which free the old copies, a node moves at most
	// 1/migrationDiskDivisor of its spare disk space, or else one blob.
	migrationDiskDivisor = 8
	// migrationRetryDelay passes before a blob that could not be read is tried again.
	migrationRetryDelay = time.Minute
)

// migrator moves the blobs of the partitions that a node leads from chunk files to
// volumes. Each blob is an ordinary upload, and one commit makes its record refer to
// the copy. After a crash the record therefore has either the old blob or the new
// one, and the other is reclaimed as any unreferenced blob is.
type migrator struct {
	server *Server
	// unreclaimedBytes counts what was moved since reclamation pass number passCount.
	unreclaimedBytes int64
	passCount        uint64

	mutex sync.Mutex
	// unreadable holds the time of the failure of each blob that is being skipped.
	unreadable map[storageapi.BlobID]time.Time
	// idleUntil postpones the scans of the partitions that have only such blobs.
	idleUntil map[*replica]time.Time
}

// storedBlob is a blob in chunk files, with its record.
type storedBlob struct {
	state.UserBlob
	kind engine.EntryKind
	key  []byte
}

func newMigrator(server *Server) *migrator {
	return &migrator{
		server:     server,
		unreadable: map[storageapi.BlobID]time.Time{}, idleUntil: map[*replica]time.Time{},
	}
}

func (m *migrator) runRounds(now time.Time) {
	replicas := slices.DeleteFunc(m.server.listRunningReplicas(), func(r *replica) bool {
		return !r.isLeader.Load() || r.partition.GetChunkFilePhase() == engine.ChunkFilesMigrated
	})
	m.server.metrics.unmigratedPartitions.Set(float64(len(replicas)))
	if !m.server.config.usesVolumes() {
		return
	}
	maps.DeleteFunc(m.unreadable, func(_ storageapi.BlobID, failedAt time.Time) bool { return now.Sub(failedAt) > migrationRetryDelay })
	maps.DeleteFunc(m.idleUntil, func(_ *replica, until time.Time) bool { return now.After(until) })
	hasOpenVolume := m.server.config.Client.GetVolumes().HasOpenVolume()
	for _, r := range replicas {
		if r.partition.GetChunkFilePhase() == engine.ChunkFilesOpen {
			r.proposeCommands([]storageapi.Command{*r.newPartitionCommand(storageapi.CommandCloseChunkFiles, 0)})
		} else if _, isIdle := m.idleUntil[r]; !isIdle && hasOpenVolume && m.hasBudget() {
			if err := m.runRound(r); !wire.IsTransient(err) {
				r.logFailure("move chunk files to volumes", err)
			}
		}
	}
}

func (m *migrator) hasBudget() bool {
	if passCount := m.server.reclaimPassCount.Load(); passCount != m.passCount {
		m.passCount, m.unreclaimedBytes = passCount, 0
	}
	return m.unreclaimedBytes <= m.server.getSpareDiskBytes()/migrationDiskDivisor
}

func (m *migrator) runRound(r *replica) error {
	blobs, isFinished, err := m.listBlobs(r)
	if err != nil {
		return err
	}
	if isFinished {
		r.proposeCommands([]storageapi.Command{*r.newPartitionCommand(storageapi.CommandFinishMigration, 0)})
	} else if len(blobs) == 0 {
		m.idleUntil[r] = time.Now().Add(m.server.config.ReclaimInterval)
	}
	moves, ctx := errgroup.WithContext(r.ctx)
	moves.SetLimit(maxConcurrentMigrations)
	for index := 0; index < len(blobs) && ctx.Err() == nil && m.hasBudget(); index++ {
		m.unreclaimedBytes += int64(blobs[index].Blob.ChunkCount) * blobapi.MaxChunkBytes
		moves.Go(func() error { return m.moveBlob(ctx, r, &blobs[index]) })
	}
	return moves.Wait()
}

// listBlobs closes its view before anything is moved, because a view keeps its files.
func (m *migrator) listBlobs(r *replica) (blobs []storedBlob, isFinished bool, err error) {
	view, err := r.partition.OpenCurrentView()
	if err != nil {
		return nil, false, err
	}
	defer view.Close()
	isFinished = !view.HasChunkFileUploads()
	err = view.VisitRecords(func(item *engine.Item) error {
		for _, blob := range item.Blobs {
			isFinished = isFinished && !blob.IsInChunkFiles()
			if _, isUnreadable := m.unreadable[blob.ID]; blob.IsInChunkFiles() && !isUnreadable {
				blobs = append(blobs, storedBlob{state.UserBlob{User: item.User, Blob: blob}, item.Kind, bytes.Clone(item.Key)})
			}
		}
		if len(blobs) >= maxMigratedBlobs {
			return errStopVisit
		}
		return nil
	})
	if errors.Is(err, errStopVisit) {
		err = nil
	}
	return blobs, isFinished, err
}

func (m *migrator) moveBlob(ctx context.Context, r *replica, stored *storedBlob) error {
	client := m.server.config.Client
	upload, err := client.BeginUpload(ctx, stored.User, stored.Blob.ID)
	if err != nil {
		return err
	}
	defer upload.Abort()
	var chunk []byte
	for id := range storageapi.EnumerateChunks(stored.User, stored.Blob) {
		if chunk, err = r.appendChunkFileInBulk(ctx, iosched.Repair, chunk[:0], id); err != nil {
			if ctx.Err() == nil {
				m.skipBlob(r, stored, err)
			}
			return ctx.Err()
		}
		if err := upload.PutChunk(ctx, id.Index, chunk); err != nil {
			return ignoreErasure(err)
		}
	}
	relocation := storageapi.Mutation{Operation: storageapi.OperationRelocate, Key: stored.key, Blobs: []storageapi.BlobRef{upload.Finish()}}
	if stored.kind == engine.KindRetained {
		relocation.Operation = storageapi.OperationRelocateRetained
	}
	_, err = client.Commit(ctx, &storageapi.Commit{
		User: stored.User, IgnoreConfig: true, IsInternal: true, Mutations: []storageapi.Mutation{relocation}, Uploads: []storageapi.Upload{upload},
	})
	return ignoreErasure(err)
}

func (m *migrator) skipBlob(r *replica, stored *storedBlob, cause error) {
	r.logFailure("read a chunk file for its move to a volume", cause)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unreadable[stored.Blob.ID] = time.Now()
}

func ignoreErasure(err error) error {
	if errors.Is(err, wire.ErrErased) {
		return nil
	}
	return err
}
