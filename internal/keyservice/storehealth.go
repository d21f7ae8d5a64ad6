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
func (o *storeOwner) watchStore(ctx context.Context) {
	var loggedRepairCount uint64
	for isRunning := true; isRunning; {
		isRunning = waitForEvent(ctx, erasure.ReportInterval, nil)
		if !isRunning || o.current.Load() == nil {
			o.reportProblem(context.WithoutCancel(ctx), "read back the seal store", o.store.Verify())
		}
		if repairCount := o.store.RepairCount(); repairCount > loggedRepairCount {
			loggedRepairCount = repairCount
			o.Logger.Error("the seal store was damaged, deleted or moved, and has been rewritten; find the cause", "repair_count", repairCount)
		}
	}
}

func (o *storeOwner) isStoreHealthy() bool { return time.Since(o.store.VerifiedAt()) < maxStoreReadAge }
