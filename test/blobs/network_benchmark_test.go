package blobs

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/test/blobtest"
)

// BenchmarkUploadsDuringRepair needs a limited loopback device to fill a link. journal/peer-health.md has the command and the results.
func BenchmarkUploadsDuringRepair(b *testing.B) {
	const chunkBytes, chunkCount, uploadBytes = 1 << 20, 500, 16 << 10
	f := newFixture(b, blobtest.Options{NodeCount: 3})
	for range chunkCount {
		f.writeChunks(1, chunkBytes)
	}
	f.SealVolumes()
	f.WaitUntilRepaired()
	destination := f.AddNode()
	f.Nodes[0].Remove()
	f.waitUntil("the repair has begun", func() bool { return destination.GetMetric("copied_bytes_total") > 0 })
	startedAt := time.Now()
	var latencies []time.Duration
	for destination.GetMetric("copied_bytes_total") < chunkBytes*chunkCount {
		sentAt := time.Now()
		f.writeChunks(1, uploadBytes)
		latencies = append(latencies, time.Since(sentAt))
		time.Sleep(20 * time.Millisecond)
	}
	slices.Sort(latencies)
	b.ReportMetric(chunkBytes*chunkCount/1e6/time.Since(startedAt).Seconds(), "repair-MB/s")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*9/10].Seconds()*1e3, "p90-ms")
}
