package partition

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// testUpload is an upload whose chunks have been written.
type testUpload interface {
	storageapi.Upload
	Finish() storageapi.BlobRef
}

// chunkFileUpload is what an earlier release has left of an upload: its command in the log, and its files.
type chunkFileUpload struct {
	cluster *testCluster
	user    wire.StorageID
	blob    storageapi.BlobRef
	holders []wire.ReplicaID
}

// writeChunkFiles stores chunks on the replicas that are running.
func (c *testCluster) writeChunkFiles(user wire.StorageID, id storageapi.BlobID, chunks [][]byte) *chunkFileUpload {
	upload := &chunkFileUpload{cluster: c, user: user, blob: storageapi.BlobRef{ID: id, ChunkCount: uint32(len(chunks))}}
	testutil.WaitUntil(c.t, waitTimeout, "the upload has begun", func() bool {
		leader, _ := c.findLeader()
		r := leader.getReplica()
		begin := storageapi.Command{Kind: storageapi.CommandBeginChunkFiles, Commit: storageapi.Commit{User: user}}
		_, err := r.group.ProposeAndWait(c.t.Context(), begin.Append(storageapi.BatchHeader{}.Append(nil)))
		for handle := range r.partition.ListUploads() {
			upload.blob.Handle = max(upload.blob.Handle, handle)
		}
		return err == nil
	})
	for _, node := range c.nodes {
		if node.server == nil {
			continue
		}
		for chunk := range storageapi.EnumerateChunks(user, upload.blob) {
			testutil.RequireNoError(c.t, node.getReplica().partition.Chunks.Put(chunk, chunks[chunk.Index]))
		}
		upload.holders = append(upload.holders, node.replica)
	}
	return upload
}

func (u *chunkFileUpload) Finish() storageapi.BlobRef  { return u.blob }
func (u *chunkFileUpload) Renew(context.Context) error { return nil }
func (u *chunkFileUpload) MarkCommitted()              {}

func (u *chunkFileUpload) Describe() storageapi.UploadDescription {
	return storageapi.UploadDescription{Handle: u.blob.Handle, HolderSets: [][]wire.ReplicaID{u.holders}}
}

func (u *chunkFileUpload) Abort() {
	leader, _ := u.cluster.findLeader()
	abort := storageapi.Command{Kind: storageapi.CommandAbortChunkFiles, Commit: storageapi.Commit{User: u.user}, Upload: u.Describe()}
	leader.getReplica().proposeCommands([]storageapi.Command{abort})
}
