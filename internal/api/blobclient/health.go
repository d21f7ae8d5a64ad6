package blobclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// failureCooldown is how long a disk is avoided after a failed call.
const failureCooldown = 2 * time.Second

// healthTable holds what this client has observed of disks. Package peerhealth covers their nodes.
type healthTable struct {
	disks sync.Map // blobapi.DiskID to *diskHealth
}

type diskHealth struct {
	// A full disk fails writes but not reads, so the two are recorded apart.
	writeFailedAt, readFailedAt atomic.Pointer[time.Time]
	pendingReadCount            atomic.Int64
}

func (t *healthTable) getDisk(disk blobapi.DiskID) *diskHealth {
	value, exists := t.disks.Load(disk)
	if !exists {
		value, _ = t.disks.LoadOrStore(disk, new(diskHealth))
	}
	return value.(*diskHealth)
}

func (t *healthTable) recordFailure(disk blobapi.DiskID, method wire.Method) {
	if method == blobapi.MethodWriteChunk {
		t.getDisk(disk).writeFailedAt.Store(new(time.Now()))
	} else {
		t.getDisk(disk).readFailedAt.Store(new(time.Now()))
	}
}

func isRecentFailure(failedAt *time.Time, now time.Time) bool {
	return failedAt != nil && now.Sub(*failedAt) < failureCooldown
}

func (h *diskHealth) hasFailedWrite(now time.Time) bool {
	return isRecentFailure(h.writeFailedAt.Load(), now)
}

func (h *diskHealth) hasFailedRead(now time.Time) bool {
	return isRecentFailure(h.readFailedAt.Load(), now)
}
