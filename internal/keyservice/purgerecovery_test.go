package keyservice

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// runInBatches passes run the IDs of the first userCount users, in concurrent batches.
func runInBatches(b *testing.B, activity string, userCount int, run func(userIDs []string) error) {
	var batches errgroup.Group
	batches.SetLimit(4)
	startedAt := time.Now()
	for offset := 0; offset < userCount; offset += keyapi.MaxBatchUserCount {
		batches.Go(func() error { return run(generateUserIDs(offset, min(keyapi.MaxBatchUserCount, userCount-offset))) })
	}
	testutil.RequireNoError(b, batches.Wait())
	b.ReportMetric(float64(userCount)/time.Since(startedAt).Seconds(), activity+"/s")
}

// BenchmarkRecoverAfterPurge creates SHREDSTORE_KEY_BENCHMARK_USERS users and erases 5% of them. It times the return
// of a member that missed both, and a recovery into SHREDSTORE_KEY_BENCHMARK_DIR. Run it with -benchtime 1x.
func BenchmarkRecoverAfterPurge(b *testing.B) {
	userCount := testutil.RequireValue(strconv.Atoi(cmp.Or(os.Getenv("SHREDSTORE_KEY_BENCHMARK_USERS"), "6000000")))
	c := startCluster(b, 3)
	c.ctx = b.Context()
	leader := c.findLeader()
	stale := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node != leader })]
	c.stopNodes(stale)
	runInBatches(b, "creations", userCount, func(userIDs []string) error {
		_, err := c.client.CreateUsers(c.ctx, userIDs)
		return err
	})
	runInBatches(b, "erasures", userCount/20, func(userIDs []string) error {
		_, err := c.client.SubmitErasures(c.ctx, newSubmission(c.accessKey.ID, userIDs))
		if err == nil {
			_, err = c.client.GetErasureStates(c.ctx, userIDs, time.Hour)
		}
		return err
	})
	stale.isReady.Store(false)
	startedAt := time.Now()
	for c.startNodes(stale); !stale.isReady.Load(); {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "return-s")

	c.stopNodes(c.nodes...)
	c.removeDataDirectories(c.nodes...)
	leader.dataDirectory = cmp.Or(os.Getenv("SHREDSTORE_KEY_BENCHMARK_DIR"), leader.dataDirectory)
	startedAt = time.Now()
	testutil.RequireNoError(b, c.recoverNode(leader))
	b.ReportMetric(time.Since(startedAt).Seconds(), "recovery-s")
}
