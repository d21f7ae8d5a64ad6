// Package blobs tests blob stores together with the controller's volume logic, first in one
// process and then in clusters of real processes.
package blobs

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

type fixture struct {
	*blobtest.Cluster
	t       testing.TB
	network *transporttest.Network
	client  *blobclient.Client
	// abandonedWrites has a chunk key for each volume that a write has tried and left. It may hold a copy.
	abandonedWrites sync.Map
}

// chunk is an acknowledged chunk, whose data follows from its ID and length.
type chunk struct {
	blobapi.ChunkID
	volume blobapi.VolumeID
	length int
}

func (c chunk) getData() []byte {
	var seed [32]byte
	c.Append(seed[:0])
	data := make([]byte, c.length)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func (c chunk) getHeader() blobapi.ChunkHeader {
	return blobapi.ChunkHeader{ChunkID: c.ChunkID, User: wire.StorageID{1, c.Upload[0]}, Blob: [16]byte{2}}
}

func newFixture(t testing.TB, options blobtest.Options) *fixture {
	network := transporttest.NewNetwork(t)
	f := &fixture{Cluster: blobtest.StartWithOptions(t, network, options), t: t, network: network}
	f.client = f.NewClient(network.AddEndpoint("client", wire.RoleStorage))
	return f
}

// tryWrite moves on to another volume as a gateway does.
func (f *fixture) tryWrite(length int) (chunk, error) {
	c := chunk{ChunkID: blobapi.ChunkID{Upload: blobapi.NewUploadID()}, length: length}
	data := c.getData()
	next, err := f.client.ChooseVolume(f.t.Context())
	for deadline := time.Now().Add(10 * time.Second); ; next, err = f.client.SelectVolume(f.t.Context(), c.volume, true) {
		if err == nil {
			if c.volume != 0 {
				f.abandonedWrites.Store(c, true)
			}
			c.volume = next
			f.abandonedWrites.Delete(c)
			err = f.client.WriteChunk(f.t.Context(), next, c.getHeader(), data)
		}
		if !errors.Is(err, blobclient.ErrVolumeClosed) || time.Now().After(deadline) {
			return c, err
		}
	}
}

func (f *fixture) writeChunks(count, length int) (chunks []chunk) {
	f.t.Helper()
	for range count {
		c, err := f.tryWrite(length)
		testutil.RequireNoError(f.t, err)
		chunks = append(chunks, c)
	}
	return chunks
}

func (f *fixture) readChunk(c chunk) ([]byte, error) {
	result, err := f.client.ReadChunk(f.t.Context(), c.volume, c.getHeader().User, c.ChunkID, 0, blobapi.MaxChunkBytes)
	return result.Bytes, err
}

func (f *fixture) requireReadable(chunks []chunk) {
	f.t.Helper()
	for _, c := range chunks {
		if data, err := f.readChunk(c); err != nil || !bytes.Equal(data, c.getData()) {
			f.t.Fatalf("chunk %s: read %d bytes with error %v, expected the %d that were written", c.ChunkID, len(data), err, c.length)
		}
	}
}

func (f *fixture) deleteChunks(chunks []chunk) {
	f.t.Helper()
	uploads := map[blobapi.VolumeID][]blobapi.UploadID{}
	for _, c := range chunks {
		uploads[c.volume] = append(uploads[c.volume], c.Upload)
	}
	for volume, list := range uploads {
		testutil.RequireNoError(f.t, f.client.DeleteUploads(f.t.Context(), volume, blobapi.NewDeletions(list...)))
	}
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	testutil.WaitUntil(f.t, blobtest.Timeout, description, isSatisfied)
}

// deleteAbandonedWrites follows the contract of blobclient.Client.WriteChunk. It keeps those whose deletion fails.
func (f *fixture) deleteAbandonedWrites() {
	for key := range f.abandonedWrites.Range {
		if c := key.(chunk); f.client.DeleteUploads(f.t.Context(), c.volume, blobapi.NewDeletions(c.Upload)) == nil {
			f.abandonedWrites.Delete(c)
		}
	}
}

// waitForCopies returns once directories hold exactly three intact copies of each of chunks, and nothing else.
func (f *fixture) waitForCopies(directories []string, chunks []chunk) {
	f.t.Helper()
	f.waitUntil("the disks hold three copies of each live chunk and no other", func() bool {
		f.deleteAbandonedWrites()
		counts := blobtest.CountCopies(f.t, directories)
		for _, c := range chunks {
			if counts[c.ChunkID] != blobapi.ReplicaCount {
				return false
			}
		}
		return len(counts) == len(chunks)
	})
}

func (f *fixture) sumMetric(name string) (sum float64) {
	for _, node := range f.Nodes {
		sum += node.GetMetric(name)
	}
	return sum
}

func listFiles(directories []string, pattern string) (paths []string) {
	for _, directory := range directories {
		paths = append(paths, testutil.RequireValue(filepath.Glob(filepath.Join(directory, pattern)))...)
	}
	return paths
}

// measureAllocatedBytes returns the disk space that the files in directories take.
func measureAllocatedBytes(directories ...string) (allocatedBytes int64) {
	for _, directory := range directories {
		_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		})
	}
	return allocatedBytes
}
