package partition

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/blobtest"
)

// blobWorker changes the blobs of one user at random. Each chunk holds its own name, so
// any record can be checked, whatever the outcome of the commit that wrote it.
type blobWorker struct {
	cluster        *testCluster
	user           wire.StorageID
	random         *rand.Rand
	holdSequence   uint64
	committedCount *atomic.Int64
}

const randomKeyCount = 4

func getChunkContent(blob storageapi.BlobID, index uint32) []byte {
	return fmt.Appendf(nil, "%x/%d", blob, index)
}

// runStep ignores failures: a fault may cause any, and none may lose or leak a chunk.
func (w *blobWorker) runStep(ctx context.Context) {
	c, key := w.cluster, newKey(w.random.IntN(randomKeyCount))
	commit := newPut(w.user, key, []byte(cryptorand.Text()))
	switch choice := w.random.IntN(10); choice {
	case 0:
		commit = newDelete(w.user, key)
	case 1: // A value replaces whatever is there.
	case 2:
		w.holdSequence++
		c.keyClient.SetHolds(ctx, []wire.StorageID{w.user}, w.random.IntN(2) == 0, w.holdSequence)
		return
	case 3:
		sourceKey := newKey(w.random.IntN(randomKeyCount))
		source, _ := c.client.Get(ctx, w.user, sourceKey)
		commit.Mutations[0].Blobs = source.Record.Blobs
		if !bytes.Equal(sourceKey, key) {
			commit.Mutations = slices.Insert(commit.Mutations, w.random.IntN(2), newDelete(w.user, sourceKey).Mutations...)
		}
	default:
		upload := w.uploadBlob(ctx)
		if upload == nil || choice == 4 { // The gateway dies.
			return
		}
		defer upload.Abort()
		switch choice {
		case 5: // The abort races the commit.
			go upload.Abort()
		case 6: // The timeout races the commit.
			time.Sleep(time.Duration(w.random.Float64() * 2 * float64(c.template.UploadTimeout)))
		}
		commit.Uploads, commit.Mutations[0].Blobs = []storageapi.Upload{upload}, []storageapi.BlobRef{upload.Finish()}
	}
	if _, err := c.client.Commit(ctx, &commit); err == nil && len(commit.Uploads) > 0 {
		w.committedCount.Add(1)
	}
}

func (w *blobWorker) uploadBlob(ctx context.Context) *storageclient.Upload {
	id := storageapi.BlobID(blobapi.NewUploadID())
	upload, err := w.cluster.client.BeginUpload(ctx, w.user, id)
	for index := uint32(0); err == nil && (index == 0 || w.random.IntN(2) == 0); index++ {
		err = upload.PutChunk(ctx, index, getChunkContent(id, index))
	}
	if err != nil {
		return nil
	}
	return upload
}

// checkChunks reads the chunks of the user's current and retained records, and counts the distinct ones.
func (w *blobWorker) checkChunks(isStored map[blobapi.ChunkID]bool) {
	c := w.cluster
	for _, isRetained := range []bool{false, true} {
		records, _ := c.scanAll(storageapi.Scan{User: w.user, IncludeValues: true, IsRetained: isRetained})
		for _, record := range records {
			for id := range storageapi.EnumerateChunks(w.user, record.Blobs...) {
				isStored[blobapi.ChunkID{Upload: id.Blob.Upload, Index: id.Index}] = true
				if chunk, err := c.client.GetChunk(c.t.Context(), w.user, id.Blob, id.Index); err != nil || !bytes.Equal(chunk, getChunkContent(id.Blob.ID, id.Index)) {
					c.t.Fatalf("chunk %d of upload %s = %q, error = %v, retained = %v", id.Index, id.Blob.Upload, chunk, err, isRetained)
				}
			}
		}
	}
}

// sweepVolumes has no grace period, so it also races the openings of uploads.
func (c *testCluster) sweepVolumes(ctx context.Context) {
	var sweeps sync.WaitGroup
	for _, record := range c.volumes.ListVolumes() {
		sweeps.Go(func() { _, _ = c.keyClient.SweepVolume(ctx, record.ID, 0) })
	}
	sweeps.Wait()
}

func TestRandomChangesDuringFaultsLoseAndLeakNoChunk(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const workerCount, faultCount, commitsPerFault = 12, 5, 40
		config, seed := newSmallConfig(), rand.Uint64()
		config.UploadTimeout = 300 * time.Millisecond
		t.Logf("seed = %d", seed)
		c := newStoppedCluster(t, 1, config)
		for _, node := range c.nodes {
			node.config.FS, node.config.Directory = testutil.NewCrashableFS(), "/data"
		}
		c.startNodes().waitUntilMigrated()
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		var committedCount atomic.Int64
		var workers []*blobWorker
		for number := range workerCount {
			w := &blobWorker{cluster: c, user: newUser(number), random: rand.New(rand.NewPCG(seed, uint64(number))), committedCount: &committedCount}
			workers = append(workers, w)
			running.Go(func() {
				for ctx.Err() == nil {
					w.runStep(t.Context())
				}
			})
		}
		running.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) == nil {
				c.sweepVolumes(ctx)
			}
		})
		random := rand.New(rand.NewPCG(seed, workerCount))
		for child := range wire.PartitionID(faultCount) {
			expectedCount := committedCount.Load() + commitsPerFault
			testutil.WaitUntil(t, waitTimeout, "blobs are committed", func() bool { return committedCount.Load() >= expectedCount })
			c.volumes.SealVolumes()
			c.splitDuringFault(random, 1+child)
		}
		stop()
		running.Wait()
		c.fenceUser(workers[0].user)

		// The holds keep what remains retained from changing during the check.
		isStored := map[blobapi.ChunkID]bool{}
		for _, w := range workers[1:] {
			c.setHold(w.user, true, math.MaxUint64)
		}
		for _, w := range workers[1:] {
			w.checkChunks(isStored)
		}
		testutil.WaitUntil(t, waitTimeout, "the volumes hold only referenced chunks", func() bool {
			c.sweepVolumes(t.Context())
			stored := blobtest.CountCopies(t, c.volumes.Directories())
			maps.DeleteFunc(stored, func(id blobapi.ChunkID, _ int) bool { return isStored[id] })
			return len(stored) == 0
		})
		for _, w := range workers[1:] {
			w.checkChunks(isStored)
		}
	})
}
