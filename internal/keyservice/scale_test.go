package keyservice

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const benchmarkAccessKeyID = "benchmark"

// benchmarkNode is a key service of one member. Its live users are those with an
// index from erasedCount to createdCount.
type benchmarkNode struct {
	*keyclient.Client
	erasedCount, createdCount int
}

// startBenchmarkNode resumes SHREDSTORE_KEY_BENCHMARK_DIR if that is set, so that
// several runs can build one large state.
func startBenchmarkNode(b *testing.B) benchmarkNode {
	directory := cmp.Or(os.Getenv("SHREDSTORE_KEY_BENCHMARK_DIR"), b.TempDir())
	store, err := seal.OpenFile(filepath.Join(directory, "seal"))
	testutil.RequireNoError(b, err)
	network := transporttest.NewNetwork(b)
	config := Config{
		Name: "key-1", DataDirectory: filepath.Join(directory, "data"), Endpoint: network.AddEndpoint("key-1", wire.RoleKey),
		Storage: &fakeStorage{}, Logger: slog.New(slog.DiscardHandler),
		Settings: wire.ClusterSettings{
			InitialVersion: wire.MaxClusterVersion, PartitionCount: testPartitionCount, KeyNodes: []wire.NamedAddress{{Name: "key-1"}},
		},
		InitialAccessKey: wire.AccessKey{ID: benchmarkAccessKeyID, Secret: "secret", Permissions: wire.AllPermissions},
	}
	ctx, cancel := context.WithCancel(context.Background())
	done, startedAt := make(chan error), time.Now()
	go func() { done <- Run(ctx, config, store) }()
	b.Cleanup(func() {
		cancel()
		testutil.RequireNoError(b, cmp.Or(<-done, store.Close()))
	})
	client := keyclient.New(network.AddEndpoint("gateway-1", wire.RoleGateway))
	_, err = client.GetTrust(ctx)
	testutil.RequireNoError(b, err)
	status, err := client.GetStatus(ctx)
	testutil.RequireNoError(b, err)
	b.Logf("started with %d users in %s", status.UserCount, time.Since(startedAt))
	b.ResetTimer()
	erasedCount := int(status.ReceiptCount + status.PendingErasureCount)
	return benchmarkNode{Client: client, erasedCount: erasedCount, createdCount: erasedCount + int(status.UserCount)}
}

// runBatches splits b.N users into batches, runs them on workerCount goroutines,
// and reports the rate and the p99 latency of a batch.
func runBatches(b *testing.B, workerCount, batchSize int, run func(offset, count int) error) {
	var nextOffset atomic.Int64
	var workers sync.WaitGroup
	latencies := make([]time.Duration, (b.N+batchSize-1)/batchSize)
	for range workerCount {
		workers.Go(func() {
			for {
				offset, startedAt := int(nextOffset.Add(int64(batchSize)))-batchSize, time.Now()
				if offset >= b.N {
					return
				}
				if err := run(offset, min(batchSize, b.N-offset)); err != nil {
					b.Error(err)
					return
				}
				latencies[offset/batchSize] = time.Since(startedAt)
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "users/s")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
}

func BenchmarkCreateUsers(b *testing.B) {
	n := startBenchmarkNode(b)
	runBatches(b, 4, keyapi.MaxBatchUserCount, func(offset, count int) error {
		_, err := n.CreateUsers(b.Context(), generateUserIDs(n.createdCount+offset, count))
		return err
	})
}

// startPopulatedNode creates users unless liveCount of them are live.
func startPopulatedNode(b *testing.B, liveCount int) benchmarkNode {
	n := startBenchmarkNode(b)
	for ; n.createdCount-n.erasedCount < liveCount; n.createdCount += keyapi.MaxBatchUserCount {
		_, err := n.CreateUsers(b.Context(), generateUserIDs(n.createdCount, keyapi.MaxBatchUserCount))
		testutil.RequireNoError(b, err)
	}
	b.ResetTimer()
	return n
}

func BenchmarkLookupKeys(b *testing.B) {
	n := startPopulatedNode(b, 100_000)
	runBatches(b, 2048, 1, func(_, _ int) error {
		info, err := n.LookupKey(context.Background(), generateUserIDs(n.erasedCount+rand.N(n.createdCount-n.erasedCount), 1)[0])
		info.Key.Destroy()
		return err
	})
}

// BenchmarkEraseUsers times requests until their receipts have been fetched.
func BenchmarkEraseUsers(b *testing.B) {
	n := startPopulatedNode(b, b.N+100_000)
	runBatches(b, 200, 100, func(offset, count int) error {
		userIDs := generateUserIDs(n.erasedCount+offset, count)
		_, err := n.SubmitErasures(b.Context(), newSubmission(benchmarkAccessKeyID, userIDs))
		if err == nil {
			_, err = n.GetErasures(b.Context(), userIDs, time.Hour)
		}
		return err
	})
}

// BenchmarkRemoveOverSlowNetwork times a backlog of erasures until its last removal is
// logged, on five members with a round trip of 30 ms.
func BenchmarkRemoveOverSlowNetwork(b *testing.B) {
	c, userIDs := startCluster(b, 5), generateUserIDs(0, 2*b.N)
	for batch := range slices.Chunk(userIDs, keyapi.MaxBatchUserCount) {
		testutil.RequireValue(c.client.CreateUsers(c.ctx, batch))
	}
	for _, node := range c.nodes {
		// A Raft message and its response each pass the delays of both nodes.
		c.network.SetDelay(wire.NewNodeID(node.name), 30*time.Millisecond/4)
	}
	c.eraseUser(userIDs[b.N])
	b.ResetTimer()
	for batch := range slices.Chunk(userIDs[:b.N], keyapi.MaxBatchUserCount) {
		c.requestErasures(batch...)
	}
	for testutil.RequireValue(c.client.ReadLog(c.ctx, 0, 0)).LogSize < uint64(2*(b.N+1)) {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "users/s")
}
