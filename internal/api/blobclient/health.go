package blobclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// failureMemory is how long a disk is avoided after a failed call.
	failureMemory = 2 * time.Second
	// latencyMemory is how long a node's latency counts without a new sample. The
	// next read then measures it again.
	latencyMemory = 10 * time.Second
	// latencyWeightDivisor sets the weight of a sample in the moving average.
	latencyWeightDivisor = 8
)

// healthTable holds what this client has observed of disks and nodes.
type healthTable struct {
	disks sync.Map // blobapi.DiskID to *diskHealth
	nodes sync.Map // wire.NodeID to *nodeLatency
}

type diskHealth struct {
	// A full disk fails writes but not reads, so the two are recorded apart.
	writeFailedAt, readFailedAt atomic.Pointer[time.Time]
	pendingReadCount            atomic.Int64
}

type nodeLatency struct {
	mutex     sync.Mutex
	average   time.Duration
	sampledAt time.Time
}

func loadOrCreate[Value any](table *sync.Map, key any) *Value {
	value, exists := table.Load(key)
	if !exists {
		value, _ = table.LoadOrStore(key, new(Value))
	}
	return value.(*Value)
}

func (t *healthTable) getDisk(disk blobapi.DiskID) *diskHealth {
	return loadOrCreate[diskHealth](&t.disks, disk)
}

func (t *healthTable) getNode(node wire.NodeID) *nodeLatency {
	return loadOrCreate[nodeLatency](&t.nodes, node)
}

func (t *healthTable) recordFailure(disk blobapi.DiskID, method wire.Method) {
	if method == blobapi.MethodWriteChunk {
		t.getDisk(disk).writeFailedAt.Store(new(time.Now()))
	} else {
		t.getDisk(disk).readFailedAt.Store(new(time.Now()))
	}
}

func isRecentFailure(failedAt *time.Time, now time.Time) bool {
	return failedAt != nil && now.Sub(*failedAt) < failureMemory
}

func (h *diskHealth) hasFailedWrite(now time.Time) bool {
	return isRecentFailure(h.writeFailedAt.Load(), now)
}

func (h *diskHealth) hasFailedRead(now time.Time) bool {
	return isRecentFailure(h.readFailedAt.Load(), now)
}

// getAverage returns zero if there is no recent sample.
func (l *nodeLatency) getAverage(now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.sampledAt) > latencyMemory {
		return 0
	}
	return l.average
}

func (l *nodeLatency) addSample(startedAt, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sample := now.Sub(startedAt)
	if now.Sub(l.sampledAt) > latencyMemory {
		l.average = sample
	}
	l.average, l.sampledAt = l.average+(sample-l.average)/latencyWeightDivisor, now
}
