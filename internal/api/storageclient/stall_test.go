package storageclient

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestUnansweredScanIsPendingAndStallsItsQueue(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		endpoint := transporttest.NewNetwork(t).AddEndpoint("gateway", wire.RoleGateway)
		client := New(endpoint, placement.NewStaticWatcher(1, placement.Assignment{}))
		isStalled := client.getUserRoute(wire.StorageID{}).queues[classScan].IsStalled
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() {
			_, err := client.Scan(ctx, storageapi.Scan{})
			result <- err
		}()
		testutil.WaitUntil(t, time.Minute, "the partition is stalled, with one pending request", func() bool {
			return isStalled() && client.pacer.pendingCount.Load() == 1
		})
		cancel()
		if err := <-result; err == nil || isStalled() {
			t.Errorf("error = %v, expected an error and the end of the stall", err)
		}
	})
}
