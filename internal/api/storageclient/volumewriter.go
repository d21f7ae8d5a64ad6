package storageclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// renewalInterval is the least time between the renewals that chunks cause.
	renewalInterval = time.Minute
	// At most maxRetriedAborts at a time are repeated, each for abortTimeout.
	maxRetriedAborts = 16384
	abortTimeout     = time.Hour
	abortRetryDelay  = time.Second
	// overloadTimeout is how long a chunk that full or overloaded disks have refused looks for other disks.
	overloadTimeout = time.Second
)

// volumeWriter stores the chunks of one upload. It writes to one volume until that accepts
// no more, and tells the partition of each volume that it tries.
type volumeWriter struct {
	client *Client
	header blobapi.ChunkHeader
	// opened is closed once openErr is the outcome of CommandOpenUpload. That command
	// is never repeated, so an upload that was aborted cannot be opened again.
	opened  chan struct{}
	openErr error

	mutex   sync.Mutex
	current blobapi.VolumeID
	tried   []blobapi.VolumeID
	// chunkVolumes holds the volume that acknowledged each chunk, or zero.
	chunkVolumes []blobapi.VolumeID
	renewedAt    time.Time
}

func (c *Client) beginVolumeUpload(ctx context.Context, user wire.StorageID, id storageapi.BlobID, upload blobapi.UploadID) (*volumeWriter, error) {
	volume, err := c.volumes.ChooseVolume(ctx)
	if err != nil {
		return nil, err
	}
	w := &volumeWriter{
		client: c, header: blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: upload}, User: user, Blob: id},
		opened: make(chan struct{}), current: volume, tried: []blobapi.VolumeID{volume}, renewedAt: time.Now(),
	}
	go func() {
		defer close(w.opened)
		_, w.openErr = c.runCommand(context.Background(), w.newCommand(storageapi.CommandOpenUpload))
	}()
	return w, nil
}

func (w *volumeWriter) newCommand(kind storageapi.CommandKind) *storageapi.Command {
	return &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: w.header.User}, Upload: w.Describe()}
}

func (w *volumeWriter) waitUntilOpen(ctx context.Context) error {
	select {
	case <-w.opened:
		return w.openErr
	case <-ctx.Done():
		return fmt.Errorf("open upload: %w: %w", wire.ErrUnavailable, context.Cause(ctx))
	}
}

func (w *volumeWriter) putChunk(ctx context.Context, index uint32, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	header := w.header
	header.Index = index
	startedAt := time.Now()
	for attempt := 0; ; attempt++ {
		volume, err := w.selectVolume(ctx, attempt > 0)
		if err == nil {
			err = w.client.volumes.WriteChunk(ctx, volume, header, data)
		}
		switch {
		case err == nil:
			w.recordChunk(index, volume)
			return w.waitUntilOpen(ctx)
		case errors.Is(err, wire.ErrConflict):
			return cmp.Or(w.waitUntilOpen(ctx), fmt.Errorf("upload %s expired: %w", header.Upload, wire.ErrUnavailable))
		case errors.Is(err, wire.ErrOverloaded) && attempt > 0 && time.Since(startedAt) > overloadTimeout:
			return err
		case !errors.Is(err, blobclient.ErrVolumeClosed) || retryBackoff.Sleep(ctx, attempt) != nil:
			return err
		}
	}
}

// DelegateChunks is PutChunk for count chunks from index on, which another node writes. That
// starts with the given volume, and returns those that it has tried. The last has all chunks.
// What a failed write leaves in other volumes is found by a sweep.
func (w *volumeWriter) DelegateChunks(ctx context.Context, index, count uint32, write func(blobapi.VolumeID, blobapi.ChunkHeader) ([]blobapi.VolumeID, error)) error {
	header := w.header
	header.Index = index
	volume, err := w.selectVolume(ctx, false)
	if err != nil {
		return err
	}
	tried, err := write(volume, header)
	if err != nil {
		return err
	}
	volume = tried[len(tried)-1]
	for offset := range count {
		w.recordChunk(index+offset, volume)
	}
	w.mutex.Lock()
	w.current, w.tried = volume, slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.tried, tried))))
	w.mutex.Unlock()
	return w.waitUntilOpen(ctx)
}

// selectVolume returns the volume for the next write.
func (w *volumeWriter) selectVolume(ctx context.Context, hasFailed bool) (blobapi.VolumeID, error) {
	w.mutex.Lock()
	previous := w.current
	w.mutex.Unlock()
	next, err := w.client.volumes.SelectVolume(ctx, previous, hasFailed)
	if err != nil {
		return 0, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isRenewalDue := time.Since(w.renewedAt) >= renewalInterval
	// Another chunk may have moved the upload in the meantime.
	if w.current == previous {
		w.current = next
	}
	if !slices.Contains(w.tried, w.current) {
		w.tried, isRenewalDue = append(w.tried, w.current), true
	}
	if isRenewalDue {
		w.renewedAt = time.Now()
		go func() { _ = w.Renew(context.Background()) }() // The commit or the abort names every volume again.
	}
	return w.current, nil
}

func (w *volumeWriter) recordChunk(index uint32, volume blobapi.VolumeID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.chunkVolumes) <= int(index) {
		w.chunkVolumes = append(w.chunkVolumes, 0)
	}
	w.chunkVolumes[index] = volume
}

// Finish returns the reference to commit, after PutChunk has succeeded for every
// index from zero up. The commit must list the upload in Uploads.
func (w *volumeWriter) Finish() storageapi.BlobRef {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	blob := storageapi.BlobRef{ID: w.header.Blob, ChunkCount: uint32(len(w.chunkVolumes)), Upload: w.header.Upload}
	for index, volume := range w.chunkVolumes {
		if index == 0 || volume != w.chunkVolumes[index-1] {
			blob.Extents = append(blob.Extents, blobapi.Extent{Volume: volume})
		}
		blob.Extents[len(blob.Extents)-1].ChunkCount++
	}
	return blob
}

func (w *volumeWriter) Describe() storageapi.UploadDescription {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return storageapi.UploadDescription{ID: w.header.Upload, Volumes: slices.Clip(w.tried)}
}

// Renew restarts the upload's timeout. Call it several times within the timeout.
func (w *volumeWriter) Renew(ctx context.Context) error {
	if err := w.waitUntilOpen(ctx); err != nil {
		return err
	}
	_, err := w.client.runCommand(ctx, w.newCommand(storageapi.CommandRenewUpload))
	return err
}

// abort keeps trying while the partition is unavailable. It may never have heard of the
// upload, whose chunks would then stay until the next sweep.
func (w *volumeWriter) abort() {
	go func() {
		mayRetry := w.client.abortCount.Add(1) <= maxRetriedAborts
		defer w.client.abortCount.Add(-1)
		for deadline := time.Now().Add(abortTimeout); ; time.Sleep(abortRetryDelay) {
			_, err := w.client.runCommand(context.Background(), w.newCommand(storageapi.CommandAbortUpload))
			if !wire.IsTransient(err) || !mayRetry || time.Now().After(deadline) {
				return
			}
		}
	}()
}
