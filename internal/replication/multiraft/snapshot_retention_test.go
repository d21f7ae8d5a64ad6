package multiraft

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestLeaderRetainsTheLogAfterASnapshotUpToItsSize(t *testing.T) {
	// A command takes 1 KiB in the snapshot, and a padded batch in the log.
	const snapshotCommandCount = 800
	for name, test := range map[string]struct{ commandCount, expectedRestoreCount int }{
		"log smaller than the snapshot": {snapshotCommandCount / 10, 1},
		"log larger than the snapshot":  {snapshotCommandCount, 2},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				cluster := newTestCluster(t, 3, Config{MaxRetainedBytes: 2 * testSegmentBytes})
				cluster.commitCommands(1, cluster.nodes...)
				leader, followers := cluster.waitForLeader(cluster.nodes...)
				returning := followers[0]
				commitAndTruncate := func(commandCount int) {
					cluster.commitCommands(commandCount, leader, followers[1])
					time.Sleep(5 * retentionInterval)
				}
				cluster.crashNode(returning)
				commitAndTruncate(snapshotCommandCount)

				host, err := Open(returning.config)
				if err != nil {
					t.Fatal(err)
				}
				defer host.Close()
				paused, resumed := make(chan struct{}), make(chan struct{})
				pauseOnce := sync.OnceFunc(func() {
					close(paused)
					<-resumed
				})
				handleChunk := func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
					if _, trailer, _ := decodeChunk(payload); trailer.kind == chunkLast {
						pauseOnce()
					}
					return host.handleSnapshotChunk(ctx, peer, payload)
				}
				returning.config.Endpoint.Handle(methodSnapshotChunk, wire.RoleStorage, handleChunk)
				returning.host = host
				cluster.startGroup(returning, testGroup, nil)
				select {
				case <-paused:
				case <-time.After(testTimeout):
					t.Fatal("the returning replica received no snapshot")
				}
				commitAndTruncate(test.commandCount)
				close(resumed)

				cluster.commitCommands(1, cluster.nodes...)
				if count := returning.machines[testGroup].GetRestoreCount(); count != test.expectedRestoreCount {
					t.Fatalf("restore count = %d, expected %d", count, test.expectedRestoreCount)
				}
			})
		})
	}
}
