package keyservice

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/receipt"
)

const (
	// defaultStoreTimeout exceeds the stalls of an overloaded disk, which would otherwise refuse writes in the whole cluster.
	defaultStoreTimeout = 2 * time.Minute
	// tpmTimeout counts only while the data directory's disk is responsive, because an emulator may wait for that disk.
	tpmTimeout = 15 * time.Second
	// maxResponsiveDiskAge is the largest diskprobe.Health.Age of a responsive disk.
	maxResponsiveDiskAge = 2 * time.Second
	storeSampleInterval  = erasure.ReportInterval
)

// operationTimer measures one operation of a seal store. It counts samples instead of
// reading a clock, so a pause of the process or the machine adds only storeSampleInterval.
type operationTimer struct {
	storeType receipt.StoreType
	timeout   time.Duration

	operationID uint64
	// responsiveDuration is the part of duration in which the data directory's disk was responsive.
	duration, responsiveDuration time.Duration
}

// recordSample takes the result of seal.Store.GetPendingOperationID, and fails if that operation has timed out.
func (t *operationTimer) recordSample(operationID uint64, disk diskprobe.Health) error {
	if operationID == 0 || operationID != t.operationID {
		t.operationID, t.duration, t.responsiveDuration = operationID, 0, 0
		return nil
	}
	t.duration += storeSampleInterval
	if disk.Age <= maxResponsiveDiskAge {
		t.responsiveDuration += storeSampleInterval
	}
	if t.duration < t.timeout && (t.storeType == receipt.StoreFile || t.responsiveDuration < tpmTimeout) {
		return nil
	}
	return fmt.Errorf("an operation of the seal store has not returned for at least %s, so a restart may lose its keys", t.duration.Truncate(time.Second))
}

// reportStoreTimeouts reports to the leader while the member's loop is blocked in the seal store.
// The leader would otherwise take the node for stopped, and its store for readable.
func (o *storeOwner) reportStoreTimeouts(ctx context.Context) {
	timer := operationTimer{storeType: o.store.Type(), timeout: o.storeTimeout}
	for waitForEvent(ctx, storeSampleInterval, nil) {
		var disk diskprobe.Health
		if o.Disk != nil {
			disk = o.Disk.GetHealth()
		}
		if err, r := timer.recordSample(o.store.GetPendingOperationID(), disk), o.current.Load(); err != nil && r != nil {
			o.logic.ReportStoreTimeout(ctx, r.logic, err)
		}
	}
}
