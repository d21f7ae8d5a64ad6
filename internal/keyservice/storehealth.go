package keyservice

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/erasure"
)

// maxStoreReadAge is the age of the last successful read-back at which the seal
// store counts as unhealthy.
const maxStoreReadAge = 5 * time.Second

// watchStore logs repairs of the seal store, and reads it back while no member loop
// does. It also does so at shutdown, the last chance to repair it from memory.
func (n *node) watchStore(ctx context.Context) {
	var loggedRepairCount uint64
	for isRunning := true; isRunning; {
		isRunning = waitForEvent(ctx, erasure.ReportInterval, nil)
		if !isRunning || n.current.Load() == nil {
			n.reportProblem(context.WithoutCancel(ctx), "read back the seal store", n.SealStore.Verify())
		}
		if repairCount := n.SealStore.RepairCount(); repairCount > loggedRepairCount {
			loggedRepairCount = repairCount
			n.Logger.Error("the seal store was damaged, deleted or moved, and has been rewritten; find the cause", "repair_count", repairCount)
		}
	}
}

func (n *node) isStoreHealthy() bool { return time.Since(n.SealStore.VerifiedAt()) < maxStoreReadAge }
