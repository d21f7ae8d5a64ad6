package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// loadTimeout bounds the wait for a replica whose index is being rebuilt.
	loadTimeout    = 2 * time.Second
	loadRetryDelay = 5 * time.Second
	// After maxDeletionsReadCount failed reads of a deletions file, a replica loads without the unreadable
	// records. It copies them from the other members, and the next start reads the file again.
	maxDeletionsReadCount = 12
)

// replica is the files of one volume on one disk. Each operation opens a file by its
// path, so a file that was deleted or unmounted is noticed.
type replica struct {
	disk   *disk
	volume blobapi.VolumeID
	// state is empty until loaded is closed.
	state    *protocol.Replica
	loadOnce sync.Once
	loaded   chan struct{}
	writer   writer
	files    loadedFiles
	// filesMutex orders reclamation, index snapshots and the removal of the files.
	filesMutex sync.Mutex
	isRemoved  atomic.Bool
	// snapshotChangeCount and files.indexedOffset are the progress that the stored index covers.
	snapshotChangeCount int64
	// isVerificationDue is set once damage was found, which is rarely confined to one chunk.
	isVerificationDue  atomic.Bool
	task               task
	readErrors         readErrors
	deletionsReadCount int
	headerCache        headerCache
}

func (d *disk) newReplica(volume blobapi.VolumeID) *replica {
	r := &replica{disk: d, volume: volume, loaded: make(chan struct{})}
	r.state = protocol.NewReplica(r.getAssignment)
	return r
}

func (r *replica) getAssignment() protocol.Assignment { return r.disk.getAssignment(r.volume) }

func (r *replica) getPath(suffix string) string {
	return r.disk.filesystem.PathJoin(r.disk.directory, r.volume.String()+suffix)
}

func (r *replica) isLoaded() bool {
	select {
	case <-r.loaded:
		return true
	default:
		return false
	}
}

// waitUntilLoaded starts to load the replica if that has not begun.
func (r *replica) waitUntilLoaded(ctx context.Context) error {
	if r.isLoaded() {
		return nil
	}
	r.loadOnce.Do(func() { r.disk.startTask(r.loadUntilSuccess) })
	select {
	case <-r.loaded:
		return nil
	case <-ctx.Done():
	case <-time.After(loadTimeout):
	}
	return fmt.Errorf("volume %s is loading: %w", r.volume, wire.ErrUnavailable)
}

func (r *replica) loadUntilSuccess() {
	for err := r.load(); err != nil; err = r.load() {
		if r.disk.ctx.Err() == nil {
			r.disk.logger.Error("loading a volume failed", "volume", r.volume.String(), "error", err)
		}
		if wait.Sleep(r.disk.ctx, loadRetryDelay) != nil {
			return
		}
	}
	close(r.loaded)
}

// load reads the stored index, the records that follow it, and the deletions. It changes
// the state only after every read has succeeded.
func (r *replica) load() error {
	info, err := r.statFile(chunksSuffix)
	if err != nil {
		return err
	}
	// Without its chunks file, an index would make the replica report chunks that it cannot serve.
	var snapshot protocol.IndexSnapshot
	var sizeBytes int64
	r.files.chunksID.Store(0)
	if info != nil {
		if snapshot, err = r.readIndex(); err != nil {
			return err
		}
		sizeBytes = info.Size()
		r.files.chunksID.Store(getFileID(info))
	}
	r.files.maxChunksBytes.Store(max(sizeBytes, snapshot.EndOffset))
	deletions, err := r.readDeletionsFile()
	if err != nil {
		return err
	}
	unindexed := protocol.Range{Start: snapshot.EndOffset, End: sizeBytes}
	tail, unreadable, err := r.scanRange(unindexed)
	if err != nil {
		return err
	}
	r.readErrors.setGaps(findGaps(unindexed, tail, unreadable))
	if slices.ContainsFunc(snapshot.Entries, func(entry protocol.Entry) bool { return entry.State == blobapi.ChunkDamaged }) {
		r.readErrors.recordFailure() // The index does not say whether a read error was the cause.
	}
	r.files.indexedOffset.Store(snapshot.EndOffset)
	r.state.Restore(snapshot)
	r.markTruncated(sizeBytes, snapshot.EndOffset)
	if synced := r.files.synced.Load(); info != nil && synced != nil && sizeBytes < synced.End {
		r.files.isTruncated.Store(true)
	}
	r.state.SkipTo(sizeBytes)
	for _, entry := range tail {
		// The last batch may be torn. It was then not acknowledged, and no peer need have its chunks.
		if entry.State == blobapi.ChunkDamaged && r.mayBeTorn(entry.GetRange(), sizeBytes) && !overlapsAny(entry.GetRange(), unreadable) {
			r.files.tornEndOffset = entry.GetRange().End
			r.state.SkipTo(entry.GetRange().End)
			r.state.AddGarbage(entry.GetRange())
		} else {
			r.state.AddChunk(entry)
		}
	}
	r.loadDecisions(deletions)
	if snapshot.EndOffset == 0 {
		return nil
	}
	return r.reloadIfChanged(r.compareStoredHeaders())
}

// readIndex returns an empty index in place of one that is missing or damaged, or that has no chunk to compare with the file.
func (r *replica) readIndex() (protocol.IndexSnapshot, error) {
	encoded, _, err := r.readSyncedFile(indexSuffix) // An unreadable index fails its checksum.
	if err != nil {
		return protocol.IndexSnapshot{}, err
	}
	snapshot, err := decodeIndex(r.volume, encoded)
	if err != nil && encoded != nil {
		r.disk.logger.Warn("rebuilding a damaged index from its volume", "error", err)
		r.disk.metrics.rebuiltIndexes.Inc()
	}
	if len(snapshot.Entries) == 0 {
		return protocol.IndexSnapshot{}, nil
	}
	return snapshot, nil
}

// openSynced returns nil if the file does not exist. It syncs the file, because a process
// that was killed may have written it without a sync, and its content will be acknowledged.
// After a failed sync the page cache has content that the disk lacks, so it is dropped.
func (r *replica) openSynced(suffix string) (vfs.File, error) {
	file, err := r.disk.filesystem.Open(r.getPath(suffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || suffix == indexSuffix {
		return file, err
	}
	if err := errors.Join(file.SyncData(), durable.DropCachedPages(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (r *replica) readSyncedFile(suffix string) (content []byte, unreadable []protocol.Range, err error) {
	file, err := r.openSynced(suffix)
	if file == nil || err != nil {
		return nil, nil, err
	}
	defer file.Close()
	sizeBytes, err := getFileSize(file)
	if err != nil {
		return nil, nil, err
	}
	return readAroundErrors(file, make([]byte, sizeBytes), 0)
}

func (r *replica) readDeletionsFile() ([]byte, error) {
	content, unreadable, err := r.readSyncedFile(deletionsSuffix)
	if len(unreadable) > 0 && r.deletionsReadCount < maxDeletionsReadCount {
		if r.disk.health.describeProblem() == "" {
			r.deletionsReadCount++
		}
		return nil, fmt.Errorf("read %s at offset %d: %w", r.getPath(deletionsSuffix), unreadable[0].Start, syscall.EIO)
	}
	return content, err
}

// scanRange returns the records in location, and the ranges that could not be read.
func (r *replica) scanRange(location protocol.Range) (entries []protocol.Entry, unreadable []protocol.Range, err error) {
	if location.GetSize() <= 0 {
		return nil, nil, nil
	}
	file, err := r.openSynced(chunksSuffix)
	if file == nil || err != nil {
		return nil, nil, err
	}
	defer file.Close()
	s := scanner{file: file, volume: r.volume}
	s.schedule = func(sizeBytes int, read func() error) error {
		return r.disk.scheduler.Run(r.disk.ctx, iosched.Repair, sizeBytes, read)
	}
	s.visit = func(header recordHeader, data []byte) error {
		state := blobapi.ChunkIntact
		if data == nil {
			state = blobapi.ChunkDamaged
		}
		entries = append(entries, protocol.NewEntry(header.ChunkID, state, header.location))
		return nil
	}
	err = s.scan(location.Start, location.End)
	if len(s.unreadable) > 0 {
		r.disk.logger.Warn("sectors of a volume cannot be read", "volume", r.volume.String(), "offset", s.unreadable[0].Start)
		r.readErrors.recordFailure()
	}
	return entries, s.unreadable, err
}

// getChunksFileSize returns zero if the file does not exist.
func (r *replica) getChunksFileSize() (int64, error) {
	info, err := r.statFile(chunksSuffix)
	if err != nil || info == nil {
		return 0, err
	}
	return info.Size(), nil
}

// markTruncated marks the chunks as damaged that a file of sizeBytes cannot hold. The size was
// measured after the records up to endOffset had been added.
func (r *replica) markTruncated(sizeBytes, endOffset int64) {
	if sizeBytes >= endOffset {
		return
	}
	for _, entry := range r.state.ListChunksFrom(sizeBytes - maxRecordBytes) {
		if end := entry.GetRange().End; end > sizeBytes && end <= endOffset {
			r.files.isTruncated.Store(true)
			r.markDamaged(entry, fmt.Errorf("the file ends at offset %d", sizeBytes))
		}
	}
}

// isGone reports whether the files were removed or unmounted, so that a failed read is no sign of damage.
func (r *replica) isGone() bool { return r.isRemoved.Load() || r.disk.isReplaced() }

// markDamaged returns false if entry no longer locates its chunk.
func (r *replica) markDamaged(entry protocol.Entry, cause error) bool {
	isCurrent := r.state.SetState(entry, blobapi.ChunkDamaged)
	if isCurrent {
		_ = r.reloadIfChanged(cause) // The caller reports cause.
	}
	if isCurrent && entry.State == blobapi.ChunkIntact {
		r.disk.metrics.damagedChunks.Inc()
		if !r.isVerificationDue.Swap(true) {
			r.disk.logger.Warn("found a damaged chunk", "volume", r.volume.String(), "offset", entry.Offset, "error", cause)
		}
		sendSignal(r.disk.store.heartbeatRequests)
	}
	return isCurrent
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
