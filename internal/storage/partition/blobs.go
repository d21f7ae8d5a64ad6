package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

func (r *replica) serveRetainUploads(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	request := storageapi.DecodeUploadsRequest(decoder)
	_, err := r.partition.GetConfigRevision(request.User)
	if err := cmp.Or(decoder.Finish(), err); err != nil {
		return nil, err
	}
	r.deletions.Retain(request.Uploads, time.Now())
	return r.appendAppliedIndex(reply), nil
}

// serveFindUnknownUploads reports every upload of a fenced user: reporting one that
// is known changes nothing.
func (r *replica) serveFindUnknownUploads(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	volume, request := blobapi.VolumeID(decoder.Uint64()), storageapi.DecodeUploadsRequest(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if r.isIncomplete() {
		return nil, fmt.Errorf("partition %d is being restored: %w", r.partition.ID(), wire.ErrConflict)
	}
	unknown := storageapi.UploadsRequest{User: request.User}
	if r.hasEarlierReplicas() && !r.partition.GetUser(request.User).IsFenced() {
		request.Uploads = nil // Any of them may belong to a replica of an earlier incarnation.
	}
	for _, id := range request.Uploads {
		upload, err := r.partition.GetUpload(request.User, id)
		if err != nil && !errors.Is(err, wire.ErrErased) {
			return nil, err
		}
		if !slices.Contains(upload.Volumes, volume) {
			unknown.Uploads = append(unknown.Uploads, id)
		}
	}
	return unknown.Append(r.appendAppliedIndex(reply)), nil
}

// appendChunk appends a whole chunk to buffer. It does not check the fence.
func (r *replica) appendChunk(ctx context.Context, buffer []byte, id storageapi.ChunkID) ([]byte, error) {
	if id.Blob.IsInChunkFiles() {
		return r.appendChunkFile(buffer, id.SelectAll())
	}
	var chunk storageclient.ChunkRange
	defer chunk.Release()
	err := storageclient.RetryOverload(ctx, func() (err error) {
		chunk, err = r.server.config.Client.ReadChunkRange(ctx, id.User, id.Blob, id.Index, 0, blobapi.MaxChunkBytes)
		return err
	})
	return append(buffer, chunk.Bytes...), err
}

// pinnedView is a current view whose blobs are not deleted until it is closed.
type pinnedView struct {
	*engine.View
	// pin is nil on a server without volumes, where the view itself keeps its chunk files.
	pin *storageclient.Pin
}

// openPinnedView returns a view that includes every write acknowledged before the call. It waits
// up to flushDelay before it forces a flush.
func (r *replica) openPinnedView(ctx context.Context, flushDelay time.Duration) (_ *pinnedView, err error) {
	if _, err := r.group.ReadIndexAndWait(ctx); err != nil {
		return nil, err
	}
	if r.partition.GetGroupState().IsFilling {
		return nil, fmt.Errorf("partition %d awaits a restore: %w", r.partition.ID(), wire.ErrConflict)
	}
	v := &pinnedView{}
	if config := &r.server.config; config.usesVolumes() || r.partition.GetChunkFilePhase() != engine.ChunkFilesOpen {
		descriptor, _ := r.partition.GetDescriptor()
		if v.pin, err = config.Client.PinBlobs(ctx, descriptor.Range, config.getPinTimeout()/pinRenewalsPerTimeout); err != nil {
			return nil, err
		}
		_, err = r.group.ReadIndexAndWait(ctx)
	}
	if err == nil && flushDelay > 0 {
		v.View, err = r.partition.OpenCurrentViewInBackground(ctx, flushDelay)
	} else if err == nil {
		v.View, err = r.partition.OpenCurrentView()
	}
	if err == nil && v.pin == nil && v.GetChunkFilePhase() != engine.ChunkFilesOpen {
		err = fmt.Errorf("partition %d has just begun to use volumes: %w", r.partition.ID(), wire.ErrUnavailable)
	}
	if err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

const (
	// maxPinTimeout is short, because a leader that fails during a round of the continuous backup leaves a pin, which postpones deletions.
	maxPinTimeout = 30 * time.Second
	// pinRenewalsPerTimeout lets a pin outlive several failed renewals.
	pinRenewalsPerTimeout = 10
)

func (c *Config) getPinTimeout() time.Duration { return min(c.UploadTimeout, maxPinTimeout) }

func (v *pinnedView) Close() {
	if v.pin != nil {
		v.pin.Release()
	}
	if v.View != nil {
		v.View.Close()
	}
}

// appendPinnedChunk is appendChunk for a chunk of view. That a chunk is missing
// shows damage only if the pin has held until now.
func (r *replica) appendPinnedChunk(ctx context.Context, view *pinnedView, buffer []byte, id storageapi.ChunkID) ([]byte, error) {
	if err := errors.Join(ctx.Err(), r.ctx.Err()); err != nil {
		return nil, err
	}
	buffer, err := r.appendChunk(ctx, buffer, id)
	// A rebuilt controller cannot tell whether the disks of a volume that none has reported are lost or down.
	if (errors.Is(err, wire.ErrUnavailable) || errors.Is(err, blobapi.ErrNoDisk)) && ctx.Err() == nil && r.ctx.Err() == nil {
		return nil, fmt.Errorf("%w: %s", export.ErrChunkUnavailable, err.Error())
	}
	if errors.Is(err, wire.ErrNotFound) && !id.Blob.IsInChunkFiles() {
		err = cmp.Or(view.pin.Renew(ctx, id.User), err)
	}
	return buffer, err
}
