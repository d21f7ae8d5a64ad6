package blob_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// BenchmarkTenMillionChunks kills and restarts a real storage node with an empty page cache. It
// needs 2.3 GB of disk. Run it with -benchtime 1x.
func BenchmarkTenMillionChunks(b *testing.B) {
	const diskCount, volumesPerDisk, chunksPerVolume, idleTime = 12, 100, 8334, 30 * time.Second
	cluster := harness.New(b, harness.Options{KeyNodeCount: 3, GatewayCount: 1, DiskCount: diskCount})
	node, endpoint := cluster.GetNode("storage-1"), transporttest.NewNetwork(b).AddEndpoint("writer", wire.RoleStorage)
	var writers errgroup.Group
	for index, directory := range node.BlobDirectories {
		config := blob.Config{Endpoint: endpoint, Volumes: blobclient.NewWatcher(endpoint, nil, nil)}
		writers.Go(func() error {
			return blob.FillDirectory(config, directory, blobapi.VolumeID(1+index*volumesPerDisk), volumesPerDisk, chunksPerVolume)
		})
	}
	testutil.RequireNoError(b, writers.Wait())
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	// The other nodes must not copy the volumes.
	testutil.RequireValue(cluster.Client.UpdatePolicy(b.Context(), map[string]int64{"repair_delay_seconds": 3600}))
	paths := testutil.RequireValue(filepath.Glob(filepath.Join(node.DataDirectory, "blobs*", "*")))
	for run := range 3 {
		node.Kill()
		for _, path := range paths {
			file := testutil.RequireValue(os.Open(path))
			testutil.RequireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			testutil.RequireNoError(b, file.Close())
		}
		startedAt := time.Now()
		cluster.StartNodes(node)
		harness.WaitUntil(b, "every chunk is loaded", func() error {
			var count float64
			for _, directory := range node.BlobDirectories {
				count += node.ReadMetric(fmt.Sprintf("shredstore_blob_disk_chunks{directory=%q}", directory))
			}
			if count != diskCount*volumesPerDisk*chunksPerVolume {
				return fmt.Errorf("%v chunks", count)
			}
			return nil
		})
		b.ReportMetric(time.Since(startedAt).Seconds(), fmt.Sprintf("restart-%d-s", run+1))
	}
	time.Sleep(idleTime / 3)
	processorSeconds := node.ReadMetric("process_cpu_seconds_total")
	time.Sleep(idleTime)
	b.ReportMetric(100*(node.ReadMetric("process_cpu_seconds_total")-processorSeconds)/idleTime.Seconds(), "idle-percent-of-a-core")
	b.ReportMetric(node.ReadMetric("process_resident_memory_bytes")/(1<<20), "resident-MiB")
	b.ReportMetric(float64(len(paths)), "files")
}
