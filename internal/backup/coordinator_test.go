package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
)

// recreatedCluster has one partition, which a restore re-creates empty just before
// it is exported.
type recreatedCluster struct {
	Cluster
	KeyService
	partition   *testPartition
	node        wire.NodeID
	incarnation atomic.Uint64
}

func (c *recreatedCluster) ListTaskNodes(wire.PartitionID) []wire.NodeID {
	return []wire.NodeID{c.node}
}

func (c *recreatedCluster) GetLineage(wire.PartitionID) (Lineage, error) {
	return Lineage{Incarnation: c.incarnation.Load()}, nil
}

func (c *recreatedCluster) WaitUntilArchived(context.Context) error { return nil }

func (c *recreatedCluster) Export(ctx context.Context, id wire.PartitionID, sinceIndex uint64, output io.Writer) (export.Header, error) {
	c.incarnation.Add(1)
	return c.partition.Export(ctx, id, sinceIndex, output)
}

func TestBackupOfPartitionThatWasRecreatedMeanwhileFails(t *testing.T) {
	p, network := newTestPartition(t, 10), transporttest.NewNetwork(t)
	settings := wire.ClusterSettings{PartitionCount: 1, BackupRepository: p.directory}
	storageEndpoint := network.AddEndpoint("storage", wire.RoleStorage)
	cluster := &recreatedCluster{partition: p, node: storageEndpoint.ID()}
	worker := StartWorker(WorkerConfig{Endpoint: storageEndpoint, Settings: settings, Exporter: cluster, Logger: slog.New(slog.DiscardHandler)})
	defer worker.Stop()
	coordinator := Coordinator{Endpoint: network.AddEndpoint("key", wire.RoleKey), Settings: settings, Files: p.files, Cluster: cluster, Keys: cluster}

	job := Job{BackupJob: client.BackupJob{ID: p.generateJobID(0), Request: client.BackupRequest{Operation: client.BackupCreate}}}
	_, err := coordinator.RunJob(t.Context(), job, client.Policy{BackupBytesPerSecond: 1 << 30}, func(client.BackupProgress) {})
	if !errors.Is(err, wire.ErrConflict) {
		t.Errorf("error = %v, expected %v", err, wire.ErrConflict)
	}
	if ids, err := listBackupIDs(t.Context(), p.files); len(ids) != 0 || err != nil {
		t.Errorf("backups = %v, error = %v, expected none", ids, err)
	}
}

func TestLongTaskSurvivesSecondElection(t *testing.T) {
	var budget retryBudget
	now := time.Now()
	failAttempt := func(duration time.Duration) bool {
		now = now.Add(duration)
		return budget.allowRetry(wire.ErrNotLeader, now.Add(-duration), now)
	}
	failAttempt(retryDelay)
	failAttempt(time.Hour)
	outageStartedAt := now
	for isAllowed := true; isAllowed; {
		isAllowed = failAttempt(retryDelay)
	}
	if elapsed := now.Sub(outageStartedAt); elapsed < stallTimeout {
		t.Errorf("the task failed after an outage of %v, expected at least %v", elapsed, stallTimeout)
	}
}
