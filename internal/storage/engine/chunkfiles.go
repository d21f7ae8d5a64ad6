package engine

import (
	"errors"
	"maps"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/chunkfiles"
)

// ChunkFilePhase is the progress of a partition in moving its blobs from chunk files to volumes.
type ChunkFilePhase uint8

// The phases, in order.
const (
	// ChunkFilesOpen means that the partition has no upload to a volume.
	ChunkFilesOpen ChunkFilePhase = iota
	// ChunkFilesClosed means that no upload to chunk files can begin.
	ChunkFilesClosed
	// ChunkFilesMigrated means that no upload or record refers to a chunk file.
	ChunkFilesMigrated
)

// GetChunkFilePhase returns the phase as of the applied index.
func (p *Partition) GetChunkFilePhase() ChunkFilePhase {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.state.ChunkFilePhase
}

// GetChunkFilePhase returns the phase as of the view's index.
func (v *View) GetChunkFilePhase() ChunkFilePhase { return v.state.ChunkFilePhase }

// HasChunkFileUploads reports whether a commit may still add a reference to chunk files.
func (v *View) HasChunkFileUploads() bool {
	return v.state.ChunkFilePhase == ChunkFilesOpen || len(v.state.Uploads) > 0
}

// ListUploads returns the user of each open upload to chunk files, by handle.
func (p *Partition) ListUploads() map[uint64]wire.StorageID {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return maps.Clone(p.state.Uploads)
}

// ListMissingChunks returns the chunks that records refer to and that have no file.
func (p *Partition) ListMissingChunks() ([]storageapi.ChunkID, error) {
	if p.GetChunkFilePhase() == ChunkFilesMigrated {
		return nil, nil
	}
	view, err := p.openViewIncluding(p.lastBlobIndex.Load())
	if err != nil {
		return nil, err
	}
	defer view.Close()
	names, err := p.Chunks.ListChunks()
	if err != nil {
		return nil, err
	}
	isStored := make(map[chunkfiles.Name]bool, len(names))
	for _, name := range names {
		isStored[name] = true
	}
	var missing []storageapi.ChunkID
	err = view.VisitRecords(func(item *Item) error {
		for id := range storageapi.EnumerateChunks(item.User, item.Blobs...) {
			if id.Blob.IsInChunkFiles() && !isStored[chunkfiles.GetName(id)] {
				missing = append(missing, id)
			}
		}
		return nil
	})
	return missing, err
}

// DeleteGarbageChunks deletes the chunks that Reclaim found unreferenced and that
// no reader retains at now. It returns their size.
func (e *Engine) DeleteGarbageChunks(now time.Time) (deletedBytes int64, err error) {
	for _, partition := range e.ListPartitions() {
		partitionBytes, partitionErr := partition.Chunks.DeleteGarbage(now)
		deletedBytes, err = deletedBytes+partitionBytes, errors.Join(err, partitionErr)
	}
	return deletedBytes, err
}
