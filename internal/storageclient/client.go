// Package storageclient reaches the storage tier: a transactional record store
// per user that holds only ciphertext and knows nothing of S3. It also defines
// the messages that storage nodes serve.
//
// Every operation is linearizable and fails with wire.ErrErased once the user
// is fenced. Operations follow leader changes and retry until their context
// ends, which gives wire.ErrUnavailable. wire.ErrOverloaded is returned at once.
package storageclient

import (
	"context"

	"github.com/harbornote/shredstore/internal/wire"
)

// Client is safe for concurrent use. A process needs only one.
type Client struct{}

// Get returns the record of user at key.
func (c *Client) Get(ctx context.Context, user wire.StorageID, key []byte) (GetResult, error) {
	return GetResult{}, wire.ErrUnavailable
}

// GetConfig returns the config of user.
func (c *Client) GetConfig(ctx context.Context, user wire.StorageID) (UserConfig, error) {
	return UserConfig{}, wire.ErrUnavailable
}

// Scan returns one page of records. To keep a copy of a user's records current,
// remember the Position of the first page of a pass, and give it as Since on
// every page of the next pass. wire.ErrStale means that the deletions since that
// position are no longer known: start again with a zero Since.
func (c *Client) Scan(ctx context.Context, scan Scan) (ScanResult, error) {
	return ScanResult{}, wire.ErrUnavailable
}

// Commit applies commit at most once, and returns the revision of everything it
// wrote once a majority has synced it. Nothing changed after wire.ErrConflict (a
// condition failed, or a blob is no longer available), *ConfigChangedError,
// wire.ErrInvalid or wire.ErrOverloaded. After wire.ErrUnavailable the outcome
// is unknown. Commit retains none of the slices in commit.
func (c *Client) Commit(ctx context.Context, commit *Commit) (Revision, error) {
	return 0, wire.ErrUnavailable
}

// Fence makes every later operation on users fail, and has their data reclaimed.
// It returns one error per user, nil once a majority has synced that fence. It
// is idempotent, works on all partitions in parallel, and needs the key role.
func (c *Client) Fence(ctx context.Context, users []wire.StorageID) []error {
	return nil
}

// ListFences returns up to MaxScanRecords fenced users of partition that sort
// after the given one, in order. An empty result ends the list.
func (c *Client) ListFences(ctx context.Context, partition wire.PartitionID, after wire.StorageID) ([]wire.StorageID, error) {
	return nil, wire.ErrUnavailable
}

// Upload is a blob that is being written. It expires if no chunk or commit
// arrives within the storage nodes' upload timeout.
type Upload struct{}

// BeginUpload starts a blob of user, at the cost of one Raft round.
func (c *Client) BeginUpload(ctx context.Context, user wire.StorageID, id BlobID) (*Upload, error) {
	return nil, wire.ErrUnavailable
}

// PutChunk returns once a majority of replicas has synced chunk index. Calls may
// run concurrently. It does not retain data.
func (u *Upload) PutChunk(ctx context.Context, index uint32, data []byte) error {
	return wire.ErrUnavailable
}

// Finish returns the reference to commit, after PutChunk has succeeded for every
// index from zero up. The commit must list u in Uploads.
func (u *Upload) Finish() BlobRef { return BlobRef{} }

// Abort releases the chunks in the background. It has no effect on a blob that
// has been committed, so it is safe to defer.
func (u *Upload) Abort() {}

// GetChunk returns chunk index of blob from any replica. It fails with
// wire.ErrNotFound if the blob's record was replaced and has been reclaimed;
// replicas postpone that while a blob is being read.
func (c *Client) GetChunk(ctx context.Context, user wire.StorageID, blob BlobRef, index uint32) ([]byte, error) {
	return nil, wire.ErrUnavailable
}

// GetChunkRange is GetChunk for at most length bytes from offset.
func (c *Client) GetChunkRange(ctx context.Context, user wire.StorageID, blob BlobRef, index uint32, offset, length int) ([]byte, error) {
	return nil, wire.ErrUnavailable
}
