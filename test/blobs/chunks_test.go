package blobs

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

func TestEveryRangeOfAChunkReadsBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	for _, length := range []int{0, 1, 4096 - 160, 65536, 65537, blobapi.MaxChunkBytes} {
		c := f.writeChunks(1, length)[0]
		data := c.getData()
		bounds := []int{0, 1, 65535, 65536, 65552, 200_000, max(length-1, 0), length, blobapi.MaxChunkBytes}
		for _, offset := range bounds {
			for _, rangeLength := range bounds {
				result, err := f.client.ReadChunk(t.Context(), c.volume, c.getHeader().User, c.ChunkID, offset, rangeLength)
				if expected := data[min(offset, length):min(offset+rangeLength, length)]; err != nil || !bytes.Equal(result.Bytes, expected) {
					t.Fatalf("length %d, range %d+%d: %d bytes, error %v; expected %d bytes", length, offset, rangeLength, len(result.Bytes), err, len(expected))
				}
				result.Release()
			}
		}
	}
	if damagedCount := f.sumMetric("damaged_chunks_total"); damagedCount != 0 {
		t.Errorf("%v chunks were taken for damaged", damagedCount)
	}
}

func TestInvalidAndUnauthorizedRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(1, 100)
	c := chunks[0]
	testutil.RequireError(t, f.client.WriteChunk(t.Context(), c.volume, c.getHeader(), make([]byte, blobapi.MaxChunkBytes+1)), wire.ErrInvalid)
	endpoint := f.network.AddEndpoint("gateway", wire.RoleGateway)
	testutil.RequireError(t, f.NewClient(endpoint).DeleteUploads(t.Context(), c.volume, blobapi.NewDeletions(c.Upload)), wire.ErrDenied)
	// The index of a deletion's entry must not be writable as a chunk.
	header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: c.Upload, Index: blobapi.MaxChunkIndex + 1}}
	target := blobapi.Target{Volume: c.volume, Generation: 1}.Append(nil)
	for _, payload := range [][]byte{nil, target, header.Append(target)} {
		_, err := endpoint.Call(t.Context(), f.Nodes[0].ID, 0, blobapi.MethodWriteChunk, payload)
		testutil.RequireError(t, err, wire.ErrInvalid)
	}
	f.requireReadable(chunks)
}

func TestDeletionFreesSpaceAndOutlivesRestarts(t *testing.T) {
	t.Parallel()
	const chunkBytes = 300 << 10
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(40, chunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	allocatedBytes := measureAllocatedBytes(f.Directories()...)
	deleted, kept := chunks[:4], chunks[4:]
	f.deleteChunks(deleted)
	f.waitUntil("deleting a tenth frees a tenth", func() bool {
		return measureAllocatedBytes(f.Directories()...) < allocatedBytes-int64(len(deleted))*3*chunkBytes*9/10
	})
	for _, node := range f.Nodes {
		node.Stop()
		node.Start()
	}
	f.WaitUntilRepaired()
	f.requireReadable(kept)
	for _, c := range deleted {
		_, err := f.readChunk(c)
		testutil.RequireError(t, err, wire.ErrNotFound)
		testutil.RequireError(t, f.client.WriteChunk(t.Context(), c.volume, c.getHeader(), c.getData()), wire.ErrConflict)
	}
	f.waitForCopies(f.Directories(), kept)
}

func TestSealedVolumeRefusesChunksAndIsRetiredOnceEmpty(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(10, 1000)
	f.SealVolumes()
	late := chunk{ChunkID: blobapi.ChunkID{Upload: blobapi.NewUploadID()}, volume: chunks[0].volume, length: 10}
	testutil.RequireError(t, f.client.WriteChunk(t.Context(), late.volume, late.getHeader(), late.getData()), blobclient.ErrVolumeClosed)
	f.requireReadable(chunks)
	f.deleteChunks(chunks)
	f.waitUntil("the files of the empty volumes are removed", func() bool { return len(listFiles(f.Directories(), "[0-9]*")) == 0 })
	f.deleteChunks(chunks)
	_, err := f.readChunk(chunks[0])
	testutil.RequireError(t, err, wire.ErrNotFound)
	f.requireReadable(f.writeChunks(1, 1000))
}

func TestInventoryNamesExactlyTheLiveChunks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(30, 100)
	f.deleteChunks(chunks[:10])
	f.waitForCopies(f.Directories(), chunks[10:])
	volume, unwritten := chunks[10].volume, blobapi.ChunkID{Upload: chunks[10].Upload, Index: 1}
	asked, expectedMissing := []blobapi.ChunkID{unwritten}, []blobapi.ChunkID{unwritten}
	var expectedUploads, uploads []blobapi.StoredUpload
	for index, c := range chunks {
		if asked = append(asked, c.ChunkID); index < 10 || c.volume != volume {
			expectedMissing = append(expectedMissing, c.ChunkID)
		} else {
			expectedUploads = append(expectedUploads, blobapi.StoredUpload{User: c.getHeader().User, Upload: c.Upload})
		}
	}
	if missing, err := f.client.FindMissingChunks(t.Context(), volume, asked); err != nil || !slices.Equal(missing, expectedMissing) {
		t.Errorf("missing = %v, %v; expected %v", missing, err, expectedMissing)
	}
	for after := (blobapi.UploadID{}); ; after = uploads[len(uploads)-1].Upload {
		page := testutil.RequireValue(f.client.ListUploads(t.Context(), volume, after))
		if uploads = append(uploads, page...); len(page) == 0 {
			break
		}
	}
	slices.SortFunc(expectedUploads, func(a, b blobapi.StoredUpload) int { return bytes.Compare(a.Upload[:], b.Upload[:]) })
	if !slices.Equal(uploads, expectedUploads) {
		t.Errorf("uploads = %v, expected %v", uploads, expectedUploads)
	}

	// The member that is down may be the one that holds a chunk.
	f.Nodes[0].Stop()
	_, err := f.client.FindMissingChunks(t.Context(), volume, asked)
	testutil.RequireError(t, err, wire.ErrUnavailable)
	_, err = f.readChunk(chunk{ChunkID: unwritten, volume: volume})
	testutil.RequireError(t, err, wire.ErrUnavailable)
}
