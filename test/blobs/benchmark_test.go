package blobs

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/sys/directio"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

// measureRate returns the MB/s at which workerCount workers transfer totalBytes.
func measureRate(workerCount int, totalBytes int64, newWorker func() (transfer func() int)) float64 {
	var workers sync.WaitGroup
	var transferredBytes atomic.Int64
	startedAt := time.Now()
	for range workerCount {
		transfer := newWorker()
		workers.Go(func() {
			for transferredBytes.Add(int64(transfer())) < totalBytes {
				continue
			}
		})
	}
	workers.Wait()
	return float64(transferredBytes.Load()) / 1e6 / time.Since(startedAt).Seconds()
}

// measureDiskRate appends 4 MiB at a time to six files, with direct I/O and a sync each time.
func measureDiskRate(b *testing.B, totalBytes int64) float64 {
	directory := b.TempDir()
	defer os.RemoveAll(directory)
	return measureRate(6, totalBytes, func() func() int {
		file, buffer := testutil.RequireValue(os.CreateTemp(directory, "")), directio.AllocateBuffer(4 << 20)[:4<<20]
		b.Cleanup(func() { _ = file.Close() })
		directio.Enable(file)
		copy(buffer, chunk{length: len(buffer)}.getData())
		return func() int {
			return testutil.RequireValue(testutil.RequireValue(file.Write(buffer)), unix.Fdatasync(int(file.Fd())))
		}
	})
}

// BenchmarkChunkWrites compares three replicas on one disk with that disk's rate. Run it with -benchtime 1x.
func BenchmarkChunkWrites(b *testing.B) {
	const totalBytes = 512 << 20
	for _, length := range []int{300 << 10, 1<<20 + 256} {
		b.Run(fmt.Sprint(length>>10, "KiB"), func(b *testing.B) {
			f, data := newFixture(b, blobtest.Options{}), chunk{length: length}.getData()
			rate := measureRate(48, totalBytes, func() func() int {
				return func() int {
					header := blobapi.ChunkHeader{ChunkID: blobapi.ChunkID{Upload: blobapi.NewUploadID()}}
					return testutil.RequireValue(length, f.client.WriteChunk(b.Context(), testutil.RequireValue(f.client.ChooseVolume(b.Context())), header, data))
				}
			})
			// A write returns after two copies, so only the copies that exist by now count.
			rate *= f.sumMetric("written_bytes_total") / (3 * totalBytes)
			diskRate := measureDiskRate(b, 3*totalBytes)
			b.ReportMetric(rate, "MB/s")
			b.ReportMetric(diskRate, "disk-MB/s")
			b.ReportMetric(300*rate/diskRate, "percent-of-a-third")
			b.ReportMetric(f.sumMetric("written_bytes_total")/f.sumMetric("syncs_total")/1024, "KiB/sync")
		})
	}
}

// BenchmarkRepair removes one node whose bytes are the same in each cluster. Each disk is throttled,
// so that the machine's one device does not set the rate. Run it with -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	const chunkBytes, chunksPerNode, operationTime = 16 << 10, 1536, 60 * time.Millisecond
	for _, nodeCount := range []int{9, 36} {
		b.Run(fmt.Sprint(nodeCount, "nodes"), func(b *testing.B) {
			var disks faultyDisks
			f := newFixture(b, blobtest.Options{NodeCount: nodeCount, Configure: disks.configure})
			for range 16 {
				measureRate(16, int64(nodeCount*chunksPerNode/3/16), func() func() int { return func() int { return len(f.writeChunks(1, chunkBytes)) } })
				f.SealVolumes()
				f.WaitUntilRepaired()
			}
			lostBytes, copiedBytes := f.Nodes[0].GetMetric("disk_used_bytes"), f.sumMetric("copied_bytes_total")
			for _, directory := range f.Directories() {
				disks.throttle(directory, operationTime)
			}
			startedAt := time.Now()
			f.Nodes[0].Remove()
			f.waitUntil("the repair has ended", func() bool { return f.Assess().Counts.UnderReplicated == 0 })
			b.ReportMetric(lostBytes/1e6/time.Since(startedAt).Seconds(), "MB/s")
			b.ReportMetric(time.Since(startedAt).Seconds(), "s")
			b.ReportMetric((f.sumMetric("copied_bytes_total")-copiedBytes)/(lostBytes*chunkBytes/(chunkBytes+4096)), "copied/lost")
		})
	}
}
