package storageclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// replicationTimePerChunk extends the timeout for copying a whole blob.
const replicationTimePerChunk = 100 * time.Millisecond

// Upload is a blob that is being written. It expires if no chunk or commit
// arrives within the storage nodes' upload timeout.
type Upload struct {
	route    *route
	user     wire.StorageID
	isClosed atomic.Bool

	mutex      sync.Mutex
	blob       storageapi.BlobRef
	holderSets [][]wire.ReplicaID
}

// BeginUpload starts a blob of user, at the cost of one Raft round.
func (c *Client) BeginUpload(ctx context.Context, user wire.StorageID, id storageapi.BlobID) (*Upload, error) {
	handle, _, err := c.enqueueCommand(&storageapi.Command{Kind: storageapi.CommandBeginUpload, Commit: storageapi.Commit{User: user}}, len(user)).wait(ctx)
	if err != nil {
		return nil, err
	}
	return &Upload{route: c.getUserRoute(user), user: user, blob: storageapi.BlobRef{ID: id, Handle: handle}}, nil
}

// PutChunk returns once a majority of replicas has synced chunk index. Calls may
// run concurrently, and a repeated call must carry the same data, which PutChunk
// does not retain.
func (u *Upload) PutChunk(ctx context.Context, index uint32, data []byte) error {
	if len(data) > storageapi.MaxChunkBytes {
		return storageapi.NewLimitError("chunk size", len(data), storageapi.MaxChunkBytes)
	}
	if index >= storageapi.MaxChunkCount {
		return storageapi.NewLimitError("chunk index", int(index), storageapi.MaxChunkCount-1)
	}
	request := storageapi.ChunkRequest{ChunkID: storageapi.ChunkID{User: u.user, Blob: u.Finish(), Index: index}}
	holders, err := u.route.callMajority(ctx, requestTimeout, storageapi.MethodPutChunk, request, data)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.blob.ChunkCount = max(u.blob.ChunkCount, index+1)
	if !slices.ContainsFunc(u.holderSets, func(set []wire.ReplicaID) bool { return slices.Equal(set, holders) }) {
		u.holderSets = append(u.holderSets, holders)
	}
	return nil
}

// Finish returns the reference to commit, after PutChunk has succeeded for every
// index from zero up. The commit must list u in Uploads.
func (u *Upload) Finish() storageapi.BlobRef {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.blob
}

// Renew restarts the upload's timeout by replicating none of its chunks. It may
// miss the leader, so call it several times within the timeout.
func (u *Upload) Renew(ctx context.Context) error {
	request := storageapi.ChunkRequest{ChunkID: storageapi.ChunkID{User: u.user, Blob: storageapi.BlobRef{Handle: u.Finish().Handle}}}
	_, err := u.route.callMajority(ctx, requestTimeout, storageapi.MethodReplicateBlob, request, nil)
	return err
}

// Abort releases the chunks in the background. It has no effect on a blob that
// has been committed, so it is safe to defer.
func (u *Upload) Abort() {
	if !u.isClosed.Swap(true) {
		command := storageapi.Command{Kind: storageapi.CommandAbortUpload, Commit: storageapi.Commit{User: u.user}, AbortedHandle: u.Finish().Handle}
		u.route.client.enqueueCommand(&command, len(u.user))
	}
}

// MarkCommitted makes a later Abort do nothing.
func (u *Upload) MarkCommitted() { u.isClosed.Store(true) }

// DescribeHolders returns the replicas that have synced each chunk.
func (u *Upload) DescribeHolders() storageapi.FinishedUpload {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return storageapi.FinishedUpload{Handle: u.blob.Handle, HolderSets: u.holderSets}
}

// Replicate has a majority of the current voters fetch the whole blob.
func (u *Upload) Replicate(ctx context.Context) error {
	request := storageapi.ChunkRequest{ChunkID: storageapi.ChunkID{User: u.user, Blob: u.Finish()}}
	timeout := requestTimeout + time.Duration(request.Blob.ChunkCount)*replicationTimePerChunk
	holders, err := u.route.callMajority(ctx, timeout, storageapi.MethodReplicateBlob, request, nil)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.holderSets = [][]wire.ReplicaID{holders}
	return nil
}
