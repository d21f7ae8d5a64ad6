package backup

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// advancingPartition reports a higher applied index to each task.
type advancingPartition struct {
	Exporter
	export.Target
	appliedIndex atomic.Uint64
}

func (p *advancingPartition) UseRestoreTarget(ctx context.Context, _ wire.PartitionID, use func(context.Context, export.Target) error) error {
	return use(ctx, p)
}

func (p *advancingPartition) IsLeader(wire.PartitionID) bool { return true }

func (p *advancingPartition) RecordDeletions(context.Context, wire.Range) (uint64, error) {
	return p.appliedIndex.Add(1), nil
}

func TestLaterTaskOfAJobDoesNotGetTheResultOfAnEarlierOne(t *testing.T) {
	c := startTestCluster(t, wire.ClusterVersion4)
	c.Exporter = new(advancingPartition)
	task := Task{JobID: "job", Kind: TaskRecordDeletions, Repository: c.coordinator.Location, BytesPerSecond: 1 << 30}
	for expected := uint64(1); expected <= 2; expected++ {
		result := TaskResult{IsRunning: true}
		for result.IsRunning {
			result = testutil.RequireValue(transport.CallJSON[TaskResult](t.Context(), c.coordinator.Endpoint.To(c.nodes[0]), transport.LaneControl, methodRunTask, task))
		}
		if result.AppliedIndex != expected {
			t.Errorf("applied index = %d, expected %d", result.AppliedIndex, expected)
		}
	}
}
