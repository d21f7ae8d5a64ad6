package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestSmallRequestsWaitForStorageWithoutGoroutines(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("user")
	client, gateway := cluster.NewS3Client(0), cluster.ListNodes(wire.RoleGateway)[0]
	harness.RequireNoError(t, client.Put(t.Context(), "user", "note", nil))
	fetchPage := func(path string) string {
		response, err := http.Get(gateway.MetricsURL + path)
		harness.RequireNoError(t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		harness.RequireNoError(t, err)
		return string(page)
	}

	var requests sync.WaitGroup
	defer requests.Wait()
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		node.Freeze() // A node that has not stopped yet would answer a request.
		defer node.Resume()
	}
	for range requestCount {
		requests.Go(func() {
			if _, err := client.Get(t.Context(), "user", "note"); err != nil {
				t.Error(err)
			}
		})
	}
	harness.WaitUntil(t, "all requests are admitted", func() error {
		if !strings.Contains(fetchPage("/metrics"), fmt.Sprintf("shredstore_s3_requests_in_flight %d\n", requestCount)) {
			return io.ErrNoProgress
		}
		return nil
	})
	// The last request may still be in its first step, on a loop.
	if stacks := fetchPage("/debug/pprof/goroutine?debug=2"); strings.Count(stacks, "(*exchange).getObject(") > requestCount/2 {
		t.Errorf("goroutines wait for storage:\n%s", stacks)
	}
}
