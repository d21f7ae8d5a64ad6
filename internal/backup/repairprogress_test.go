package backup

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// repairedView has no record that needs a repair.
type repairedView struct{ export.View }

func (repairedView) VisitBlobRecords(wire.Range, func(*export.Item) error) error { return nil }

func TestRepairCountsWhatAFailedAttemptHasRepaired(t *testing.T) {
	c := startTestCluster(t, wire.ClusterVersion5)
	c.View = repairedView{}
	pass := &repairPass{counter: newRepairCounter(nil)}
	testutil.RequireNoError(t, pass.recordOutcome(RecordAddress{Key: []byte("confirmed")}, nil))
	testutil.RequireError(t, pass.recordOutcome(RecordAddress{Key: []byte("unconfirmed")}, wire.ErrDenied), wire.ErrDenied)
	failed := &taskRun{
		cancel: func() {}, lease: time.NewTimer(taskLease), done: make(chan struct{}), files: &taskRepository{taskProgress: new(taskProgress)},
		result: TaskResult{RepairProgress: &pass.counter.progress}, err: wire.ErrDenied,
	}
	close(failed.done)
	c.worker.mutex.Lock()
	c.worker.tasks[taskKey{kind: TaskRepair}] = failed
	c.worker.mutex.Unlock()

	run := &jobRun{Coordinator: c.coordinator, policy: adminapi.Policy{BackupBytesPerSecond: 1 << 30}, reportProgress: func(adminapi.BackupProgress) {}}
	if result := testutil.RequireValue(run.runTask(t.Context(), &Task{Kind: TaskRepair}, false)); result.RepairedVersions != 2 {
		t.Errorf("repaired versions = %d, expected 2", result.RepairedVersions)
	}
}

func TestUnconfirmedRepairThatIsRepeatedCountsOnlyByItsLastOutcome(t *testing.T) {
	for outcome, expected := range map[error]uint64{nil: 1, context.Canceled: 1, wire.ErrErased: 0, wire.ErrCorrupt: 0} {
		record := RecordAddress{Key: []byte("photo")}
		pass := &repairPass{counter: newRepairCounter(&RepairProgress{Unconfirmed: []RecordAddress{record}})}
		_ = pass.recordOutcome(record, outcome)
		if actual := pass.counter.countRepaired(wire.Range{}); actual != expected {
			t.Errorf("count after outcome %v = %d, expected %d", outcome, actual, expected)
		}
	}
}
