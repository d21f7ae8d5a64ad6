package storageclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The files named chunkfiles_* write and read blobs on the voters of their
// partition. A cluster writes these only below wire.ClusterVersion2, and reads them
// until its partitions have moved them to volumes.

// replicationTimePerChunk extends the timeout for copying a whole blob.
const replicationTimePerChunk = 100 * time.Millisecond

var errChunkFilesClosed = fmt.Errorf("the partition stores new blobs in volumes: %w", wire.ErrUnavailable)

// chunkFileWriter implements chunkWriter.
type chunkFileWriter struct {
	route *route
	user  wire.StorageID

	mutex      sync.Mutex
	blob       storageapi.BlobRef
	holderSets [][]wire.ReplicaID
}

func (c *Client) beginChunkFiles(ctx context.Context, user wire.StorageID, id storageapi.BlobID) (chunkWriter, error) {
	handle, err := c.runCommand(ctx, &storageapi.Command{Kind: storageapi.CommandBeginChunkFiles, Commit: storageapi.Commit{User: user}})
	return &chunkFileWriter{route: c.getUserRoute(user), user: user, blob: storageapi.BlobRef{ID: id, Handle: handle}}, err
}

func (w *chunkFileWriter) putChunk(ctx context.Context, index uint32, data []byte) error {
	request := storageapi.ChunkRequest{ChunkID: storageapi.ChunkID{User: w.user, Blob: w.Finish(), Index: index}}
	holders, err := w.route.callMajority(ctx, requestTimeout, storageapi.MethodPutChunk, request, data)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.blob.ChunkCount = max(w.blob.ChunkCount, index+1)
	if !slices.ContainsFunc(w.holderSets, func(set []wire.ReplicaID) bool { return slices.Equal(set, holders) }) {
		w.holderSets = append(w.holderSets, holders)
	}
	return nil
}

func (w *chunkFileWriter) Finish() storageapi.BlobRef {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.blob
}

// Renew replicates none of the chunks. It may miss the leader.
func (w *chunkFileWriter) Renew(ctx context.Context) error {
	request := storageapi.ChunkRequest{ChunkID: storageapi.ChunkID{User: w.user, Blob: storageapi.BlobRef{Handle: w.Finish().Handle}}}
	_, err := w.route.callMajority(ctx, requestTimeout, storageapi.MethodReplicateBlob, request, nil)
	return err
}

func (w *chunkFileWriter) abort() {
	w.route.client.sendCommand(&storageapi.Command{Kind: storageapi.CommandAbortChunkFiles, Commit: storageapi.Commit{User: w.user}, Upload: w.Describe()})
}

func (w *chunkFileWriter) Describe() storageapi.UploadDescription {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return storageapi.UploadDescription{Handle: w.blob.Handle, HolderSets: w.holderSets}
}

// Replicate has a majority of the current voters fetch the whole blob.
func (w *chunkFileWriter) Replicate(ctx context.Context) error {
	request := storageapi.ChunkRequest{ChunkID: storageapi.ChunkID{User: w.user, Blob: w.Finish()}}
	timeout := requestTimeout + time.Duration(request.Blob.ChunkCount)*replicationTimePerChunk
	holders, err := w.route.callMajority(ctx, timeout, storageapi.MethodReplicateBlob, request, nil)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.holderSets = [][]wire.ReplicaID{holders}
	return nil
}

// readChunkFile asks the leader, which checks the fence and retains the blob.
func (c *Client) readChunkFile(ctx context.Context, id storageapi.ChunkID, offset, length int) (ChunkRange, error) {
	request := storageapi.ChunkRequest{ChunkID: id, Offset: uint32(offset), Length: uint32(length)}
	reply, err := c.readUser(ctx, id.User, storageapi.MethodGetChunk, request.Append(nil))
	return ChunkRange{Bytes: reply.body}, err
}
