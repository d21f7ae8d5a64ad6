package blobs

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

func TestAdoptionOverridesOnlyEarlierDeletions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(3, 100<<10)
	f.waitForCopies(f.Directories(), chunks)
	stamp := blobapi.NewStamp(4, 10)
	adopt := func(volume blobapi.VolumeID, header blobapi.ChunkHeader) error {
		return f.client.AdoptUpload(t.Context(), volume, blobapi.AdoptionRequest{First: header, ChunkCount: 1, Stamp: stamp})
	}
	lost := f.network.AddEndpoint("lost", wire.RoleStorage)
	deleteOnNode := func(node *blobtest.Node, volume blobapi.VolumeID, deletions []blobapi.Decision) {
		payload := blobapi.AppendDeletions(blobapi.Target{Volume: volume, Generation: 1}.Append(nil), deletions)
		_, err := lost.Call(t.Context(), node.ID, 0, blobapi.MethodDeleteUploads, payload)
		testutil.RequireNoError(t, err)
	}
	// An upload that every replica has deleted stays deleted without a release.
	for _, node := range f.Nodes {
		deleteOnNode(node, chunks[2].volume, blobapi.NewDeletions(chunks[2].Upload))
	}
	testutil.RequireError(t, adopt(chunks[2].volume, chunks[2].getHeader()), wire.ErrNotFound)
	for _, node := range f.Nodes[:2] {
		deleteOnNode(node, chunks[1].volume, blobapi.NewDeletions(chunks[1].Upload))
	}
	testutil.RequireError(t, adopt(chunks[1].volume, chunks[1].getHeader()), wire.ErrNotFound)
	// The third replica may have stored that adoption, so a restore releases the upload with the same stamp.
	testutil.RequireNoError(t, f.client.DeleteUploads(t.Context(), chunks[1].volume, []blobapi.Decision{{Upload: chunks[1].Upload, Stamp: stamp}}))
	c, kept := chunks[0], chunks[:1]
	foreign := c.getHeader()
	foreign.User[0]++
	testutil.RequireError(t, adopt(c.volume, foreign), wire.ErrNotFound)

	// A deletion reaches one replica before the next adoption, and the others after it.
	deletions := []blobapi.Decision{{Upload: c.Upload, Stamp: stamp}}
	deleteOnNode(f.Nodes[0], c.volume, deletions)
	stamp = blobapi.NewStamp(6, 1)
	testutil.RequireNoError(t, adopt(c.volume, c.getHeader()))
	testutil.RequireNoError(t, f.client.DeleteUploads(t.Context(), c.volume, deletions))
	f.deleteChunks(kept)
	for range 10 {
		f.requireReadable(kept)
	}
	if missing, err := f.client.FindMissingChunks(t.Context(), c.volume, []blobapi.ChunkID{c.ChunkID}); len(missing) > 0 || err != nil {
		t.Fatalf("missing = %v, error = %v, expected neither", missing, err)
	}
	f.waitUntil("the third replica copies the chunk again", func() bool { return f.sumMetric("copied_bytes_total") > 0 })
	f.waitForCopies(f.Directories(), kept)

	deletions[0].Stamp = stamp
	testutil.RequireNoError(t, f.client.DeleteUploads(t.Context(), c.volume, deletions))
	f.waitForCopies(f.Directories(), nil)
}
