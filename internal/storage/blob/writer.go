package blob

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// maxBatchBytes bounds the records that share one write and one sync.
	maxBatchBytes = 4 << 20
	// The requests that wait for a disk may take its share of maxNodeQueuedBytes, or minDiskQueuedBytes. A
	// refused copy must be made later by repair, so the limit is for a disk that hangs, not for a busy one.
	maxNodeQueuedBytes = 768 << 20
	minDiskQueuedBytes = 128 << 20
	// minRequestBytes is the least size that a request counts as in that limit, which bounds the goroutines that
	// wait.
	minRequestBytes = 16 << 10
	// Chunks get only the bandwidth that a slow log leaves. Behind one that has waited for maxYieldingDelay, another
	// would be written after its caller's timeout of 10 s.
	maxYieldingDelay = 5 * time.Second
)

var batchBuffers = sync.Pool{New: func() any { return new(directio.AllocateBuffer(maxBatchBytes)) }}

// writer commits a replica's appends in groups. Its goroutine runs while requests wait.
type writer struct {
	mutex             sync.Mutex
	chunks, decisions []*appendRequest
	// trials repeat a failed append without content.
	trials       []*appendRequest
	isRunning    bool
	isClosed     bool
	lastAppendAt time.Time
	running      sync.WaitGroup

	// The remaining fields belong to the goroutine.
	deletionsOffset int64
}

// appendRequest holds either a chunk or decisions.
type appendRequest struct {
	header    blobapi.ChunkHeader
	data      []byte
	class     iosched.Class
	decisions []blobapi.Decision
	queuedAt  time.Time
	result    chan error
}

// storeChunk returns once the chunk is synced and in the index.
func (r *replica) storeChunk(header blobapi.ChunkHeader, data []byte, class iosched.Class) error {
	if r.disk.availableBytes.Load() < int64(len(data)) {
		return fmt.Errorf("blob directory %s: %w", r.disk.directory, wire.ErrDiskFull)
	}
	if r.disk.scheduler.IsLogSlow() && r.writer.getChunkDelay() > maxYieldingDelay {
		return fmt.Errorf("chunks have waited for over %s beside a slow log in blob directory %s: %w", maxYieldingDelay, r.disk.directory, wire.ErrOverloaded)
	}
	return r.submit(&r.writer.chunks, &appendRequest{header: header, data: data, class: class})
}

func (r *replica) submit(queue *[]*appendRequest, request *appendRequest) error {
	w, sizeBytes := &r.writer, int64(max(len(request.data)+len(request.decisions)*blobapi.DecisionBytes, minRequestBytes))
	defer r.disk.queuedBytes.Add(-sizeBytes)
	if maxQueuedBytes := int64(max(maxNodeQueuedBytes/max(len(r.disk.store.directories), 1), minDiskQueuedBytes)); r.disk.queuedBytes.Add(sizeBytes) > maxQueuedBytes {
		return fmt.Errorf("more than %d bytes wait for blob directory %s: %w", maxQueuedBytes, r.disk.directory, wire.ErrOverloaded)
	}
	request.queuedAt, request.result = time.Now(), make(chan error, 1)
	w.mutex.Lock()
	if !w.isRunning && !w.isClosed {
		w.running.Add(1)
		if w.isRunning = r.disk.startTask(r.runWriter); !w.isRunning {
			w.running.Done()
		}
	}
	if !w.isRunning || w.isClosed {
		w.mutex.Unlock()
		return fmt.Errorf("the replica of volume %s is closed: %w", r.volume, wire.ErrUnavailable)
	}
	*queue = append(*queue, request)
	w.mutex.Unlock()
	return <-request.result
}

// close refuses later requests and waits for the earlier ones.
func (w *writer) close() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.running.Wait()
}

// getChunkDelay returns for how long the oldest chunk that is not being written has waited.
func (w *writer) getChunkDelay() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.chunks) == 0 {
		return 0
	}
	return time.Since(w.chunks[0].queuedAt)
}

func (w *writer) isIdleFor(duration time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.isRunning && time.Since(w.lastAppendAt) >= duration
}

func (r *replica) runWriter() {
	defer r.writer.running.Done()
	for {
		chunks, decisions, trials := r.takeRequests()
		if len(chunks)+len(decisions)+len(trials) == 0 {
			return
		}
		r.commitRequests(decisions, r.appendDecisions)
		r.commitRequests(chunks, r.appendChunks)
		r.commitRequests(trials, r.appendZeros)
	}
}

func (r *replica) takeRequests() (chunks, decisions, trials []*appendRequest) {
	w := &r.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := 0
	for batchBytes := int64(0); count < len(w.chunks); count++ {
		if batchBytes += r.disk.getRecordSize(w.chunks[count].data); batchBytes > maxBatchBytes {
			break
		}
		w.lastAppendAt = time.Now()
	}
	chunks, decisions = slices.Clone(w.chunks[:count]), w.decisions
	trials, w.trials = w.trials, nil
	w.chunks, w.decisions, w.isRunning = slices.Delete(w.chunks, 0, count), nil, count+len(decisions)+len(trials) > 0
	return chunks, decisions, trials
}

func (r *replica) commitRequests(requests []*appendRequest, commit func([]*appendRequest) error) {
	if len(requests) == 0 {
		return
	}
	r.disk.isProbeDue.Store(true)
	err := commit(requests)
	if err != nil {
		r.disk.recordWriteFailure(r, err)
		class := wire.ErrUnavailable
		if isDiskFull(err) {
			class = wire.ErrDiskFull
		}
		err = fmt.Errorf("append to volume %s in %s: %s: %w", r.volume, r.disk.directory, err.Error(), class)
	} else {
		r.disk.hasChanged.Store(true)
	}
	for _, request := range requests {
		request.result <- err
	}
}

// openForWriting returns the file and its size. It creates a chunks file only if the replica has
// none, and refuses any other than the loaded one.
func (r *replica) openForWriting(suffix string) (file vfs.File, sizeBytes int64, err error) {
	isChunks, isNew := suffix == chunksSuffix, r.files.chunksID.Load() == 0
	if err = r.disk.checkIdentity(); err == nil && isChunks {
		if _, err = r.compareChunksFile(); err == nil && isNew {
			err = r.removeIndex()
		}
	}
	if err != nil {
		return nil, 0, r.reloadIfChanged(err)
	}
	if file, err = r.disk.filesystem.OpenReadWrite(r.getPath(suffix), vfs.WriteCategoryUnspecified); err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		err = durable.SyncDirectory(r.disk.filesystem, r.disk.directory)
	}
	if err == nil && isChunks {
		r.files.chunksID.CompareAndSwap(0, getFileID(info))
		// The file may have been replaced between the first comparison and its opening.
		_, err = r.compareChunksFile()
		err = r.reloadIfChanged(errors.Join(err, r.compareHeaders(file)))
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func writeAndSync(file vfs.File, content []byte, offset int64) error {
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// writeBatch writes and syncs the records of entries. Where a write can only be freed as a whole, each record gets its own.
// It yields to a busy log on the same device, the less the earlier queuedAt is.
func (d *disk) writeBatch(file vfs.File, batch []byte, entries []protocol.Entry, class iosched.Class, queuedAt time.Time) error {
	return d.scheduler.RunInSteps(d.ctx, class, len(batch), queuedAt, func(start, end int) error {
		for start < end {
			offset, writeEnd := entries[0].Offset+int64(start), end
			if index := slices.IndexFunc(entries, func(entry protocol.Entry) bool { return entry.Offset > offset }); d.freesWholeExtents && index >= 0 {
				writeEnd = min(end, int(entries[index].Offset-entries[0].Offset))
			}
			if _, err := file.WriteAt(batch[start:writeEnd], offset); err != nil {
				return err
			}
			start = writeEnd
		}
		if end < len(batch) {
			return nil
		}
		return file.SyncData()
	})
}

// appendChunks leaves the end offset unchanged if it fails, so the next batch overwrites this one.
func (r *replica) appendChunks(requests []*appendRequest) error {
	file, sizeBytes, err := r.openForWriting(chunksSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	endOffset, _ := r.state.GetProgress()
	r.markTruncated(sizeBytes, endOffset)
	if r.disk.alignmentBytes >= directio.BlockBytes {
		directio.Enable(file)
	}
	pooled := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(pooled)
	batch, start, class := *pooled, alignUp(endOffset, r.disk.alignmentBytes), iosched.Repair
	entries := make([]protocol.Entry, len(requests))
	for index, request := range requests {
		offset := start + int64(len(batch))
		location := protocol.Range{Start: offset, End: offset + r.disk.getRecordSize(request.data)}
		batch, class = batch[:location.End-start], min(class, request.class)
		encodeRecord(batch[offset-start:], r.volume, offset, request.header, request.data)
		entries[index] = protocol.NewEntry(request.header.ChunkID, blobapi.ChunkIntact, location)
	}
	r.files.maxChunksBytes.Store(max(r.files.maxChunksBytes.Load(), start+int64(len(batch))))
	if err := r.disk.writeBatch(file, batch, entries, class, requests[0].queuedAt); err != nil {
		return err
	}
	r.extendSyncedRange(protocol.Range{Start: start, End: start + int64(len(batch))})
	for _, entry := range entries {
		r.state.AddChunk(entry)
	}
	r.disk.availableBytes.Add(-int64(len(batch)))
	r.disk.metrics.writtenBytes.Add(float64(len(batch)))
	r.disk.metrics.syncs.Inc()
	return nil
}

// appendZeros tests whether both files accept appends again. It overwrites the range of the
// failed batch, as the next batch will, and changes no offset.
func (r *replica) appendZeros([]*appendRequest) error {
	file, _, err := r.openForWriting(chunksSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	endOffset, _ := r.state.GetProgress()
	start := alignUp(endOffset, r.disk.alignmentBytes)
	if err := writeAndSync(file, make([]byte, max(r.files.maxChunksBytes.Load()-start, 0)), start); err != nil {
		return err
	}
	return r.writeDecisions(make([]byte, deletionBytes))
}
