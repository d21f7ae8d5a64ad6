package agent

import (
	"log/slog"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSlowRemovalsAreSpreadOverPasses(t *testing.T) {
	const replicaCount = 3
	endpoint, watcher := transporttest.NewNetwork(t).AddEndpoint("storage", wire.RoleStorage), placement.NewStaticWatcher(replicaCount)
	server := testutil.RequireValue(partition.Open(partition.Config{
		Directory: t.TempDir(), Endpoint: endpoint, Client: storageclient.New(endpoint, watcher),
		Logger: slog.New(slog.DiscardHandler), InitialPartitionCount: replicaCount,
	}))
	defer server.Close()
	for id := range wire.PartitionID(replicaCount) {
		testutil.RequireNoError(t, server.StartReplica(partition.ReplicaConfig{Partition: id, Replica: wire.NewReplicaID(endpoint.ID(), 1)}))
	}
	replicas, releaseCount := newReplicaSet(server, endpoint.ID()), 0
	replicas.maxRemovalDuration = 0
	replicas.releaseReplicas = func(ids []wire.PartitionID) ([]wire.PartitionID, error) {
		releaseCount += len(ids)
		return ids, nil
	}
	for expectedCount := replicaCount - 1; expectedCount >= 0; expectedCount-- {
		isComplete := testutil.RequireValue(replicas.removeReplicas(watcher.GetMap()))
		if storedCount := len(server.ListReplicas()); storedCount != expectedCount || replicas.undecidedCount != 0 || isComplete != (expectedCount == 0) {
			t.Fatalf("storedCount = %d, undecidedCount = %d, isComplete = %t; expected %d replicas", storedCount, replicas.undecidedCount, isComplete, expectedCount)
		}
	}
	if releaseCount != replicaCount {
		t.Errorf("releaseCount = %d, expected %d", releaseCount, replicaCount)
	}
}
