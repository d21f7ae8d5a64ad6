package storageclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// A connection in TCP's retransmission backoff carries nothing for seconds, although its peer is reachable.
func TestStalledConnectionFailsNoRequest(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const requestCount, stallIndex, requestInterval = 3200, 200, time.Millisecond
		network := transporttest.NewNetwork(t)
		network.PingTimeout = 0
		node := network.AddEndpoint("storage", wire.RoleStorage)
		node.Handle(storageapi.MethodWrite, wire.AllRoles, func(_ context.Context, _ transport.Peer, batch []byte) ([]byte, error) {
			reply := []byte{1, 1} // The index and the time.
			commandBytes := len((&storageapi.Command{Kind: storageapi.CommandCommit}).Append(nil))
			for range (len(batch) - storageapi.DatedBatchHeaderBytes) / commandBytes {
				reply = append(reply, byte(storageapi.StatusOK))
			}
			return reply, nil
		})
		assignment := placement.Assignment{Target: []wire.ReplicaID{wire.NewReplicaID(node.ID(), 1)}}
		client := New(network.AddEndpoint("gateway", wire.RoleGateway), placement.NewStaticWatcher(1, assignment))

		var requests sync.WaitGroup
		var failureCount atomic.Int32
		sendCommit := func() {
			if _, err := client.Commit(t.Context(), &storageapi.Commit{}); err != nil && failureCount.Add(1) == 1 {
				t.Log(err)
			}
		}
		sendCommit()
		for index := range requestCount {
			if index == stallIndex {
				network.StallConnections()
			}
			requests.Go(sendCommit)
			time.Sleep(requestInterval)
		}
		if requests.Wait(); failureCount.Load() > 0 {
			t.Errorf("%d of %d requests failed, expected none", failureCount.Load(), requestCount)
		}
	})
}
