package blob

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// uploadListingDuration is the time after which a page of uploads ends.
	uploadListingDuration = time.Second
	// headerCacheLifetime is how long a headerCache outlives its last use.
	headerCacheLifetime = 10 * time.Minute
)

// headerCache holds one header of each upload, so that the partitions of a restore share one pass over the disk.
type headerCache struct {
	mutex sync.Mutex
	// headers is ordered by upload.
	headers []blobapi.ChunkHeader
	expiry  *time.Timer
}

// readUploadHeaders returns the header of the first intact chunk of some uploads that follow after, or none at the end.
func (r *replica) readUploadHeaders(ctx context.Context, class iosched.Class, after blobapi.UploadID) (headers []blobapi.ChunkHeader, _ error) {
	for deadline := time.Now().Add(uploadListingDuration); headers == nil || time.Now().Before(deadline); {
		entry := r.state.FindNextUpload(after)
		if entry.State == blobapi.ChunkAbsent {
			break
		}
		after = entry.Upload
		err := r.disk.scheduler.Run(ctx, class, recordHeaderBytes, func() error {
			result, err := r.readChunk(blobapi.ReadRequest{Chunk: entry.ChunkID})
			if err == nil {
				headers = append(headers, result.header)
			}
			return err
		})
		if err != nil && !errors.Is(err, wire.ErrConflict) && !errors.Is(err, wire.ErrCorrupt) {
			return nil, err
		}
	}
	return headers, nil
}

func listUploads(ctx context.Context, r *replica, _ blobapi.Target, body *wire.Decoder) (reply []byte, _ error) {
	var after blobapi.UploadID
	body.Fill(after[:])
	if body.Finish() != nil {
		return nil, body.Err()
	}
	headers, err := r.readUploadHeaders(ctx, iosched.Scrub, after)
	for _, header := range headers {
		reply = append(append(reply, header.User[:]...), header.Upload[:]...)
	}
	return reply, err
}

func listExtents(ctx context.Context, r *replica, _ blobapi.Target, body *wire.Decoder) ([]byte, error) {
	users := body.Range()
	if err := body.Finish(); err != nil {
		return nil, err
	}
	headers, isComplete, err := r.extendHeaderCache(ctx)
	reply := wire.AppendBool(nil, isComplete)
	if !isComplete {
		return reply, err
	}
	for _, header := range headers {
		if !users.Contains(header.User) {
			continue
		}
		end := header.ChunkID
		for r.state.Find(end).State == blobapi.ChunkIntact {
			end.Index++
		}
		if end.Index > header.Index {
			reply = wire.AppendUint32(header.Append(reply), end.Index-header.Index)
		}
	}
	return reply, nil
}

// extendHeaderCache reads one more page of headers.
func (r *replica) extendHeaderCache(ctx context.Context) (_ []blobapi.ChunkHeader, isComplete bool, _ error) {
	cache := &r.headerCache
	if !cache.mutex.TryLock() {
		return nil, false, nil // Waiting for the pages of all other callers could exceed the timeout of the call.
	}
	defer cache.mutex.Unlock()
	if cache.expiry == nil {
		cache.expiry = time.AfterFunc(headerCacheLifetime, func() {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			cache.headers = nil
		})
	}
	cache.expiry.Reset(headerCacheLifetime)
	var after blobapi.UploadID
	if count := len(cache.headers); count > 0 {
		after = cache.headers[count-1].Upload
	}
	page, err := r.readUploadHeaders(ctx, iosched.Repair, after)
	cache.headers = append(cache.headers, page...)
	return cache.headers, len(page) == 0 && err == nil, err
}
