package iosched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Class is a kind of I/O.
type Class int

// The classes, most urgent first.
const (
	// Foreground is bulk I/O that a client waits for.
	Foreground Class = iota
	Repair
	Reclaim
	IndexCompaction
	Backup
	Scrub

	classCount = iota
)

const (
	// maxPendingBytes keeps a device busy, and delays a log sync by about 3 ms at 1.5 GB/s.
	maxPendingBytes = 4 << 20
	// minOperationBytes is what an operation costs a device however small it is.
	minOperationBytes = 64 << 10
	// foregroundMemory is how long background classes yield after foreground I/O.
	foregroundMemory = 200 * time.Millisecond
	// maxPause keeps one stalled operation from stopping its class for long.
	maxPause = time.Second
)

var policies = [classCount]struct {
	// weight is the class's share of a saturated device.
	weight int64
	// While there is foreground I/O, the class runs a batch of up to maxBatchSize overlapping operations, and then
	// pauses for pauseFactor times the batch's duration. That duration is the scheduler's measure of the device's load.
	pauseFactor int
	// A maxBatchSize of 1 bounds the class's throughput by the latency of an operation, however idle the device is.
	maxBatchSize int
}{Foreground: {8, 0, 0}, Repair: {4, 1, 8}, Reclaim: {8, 1, 1}, IndexCompaction: {8, 3, 1}, Backup: {2, 1, 1}, Scrub: {1, 9, 1}}

// Scheduler orders the I/O of one device. The zero value is ready for use.
type Scheduler struct {
	foregroundAt atomic.Pointer[time.Time]
	log          logMeter

	mutex        sync.Mutex
	pendingBytes int64
	// virtualTime is the start tag of the operation that was admitted last.
	virtualTime int64
	classes     [classCount]classState
	stepSlot    chan struct{}
}

type classState struct {
	waiters []*waiter
	// virtualTime advances by each admitted operation's bytes divided by the weight.
	virtualTime  int64
	runningCount int
	isPaused     bool
	// batchSize counts the operations that were admitted since runningCount was 0.
	batchSize int
	// batchStartedAt excludes the time without foreground I/O, for which no pause is due.
	batchStartedAt time.Time
}

type waiter struct {
	sizeBytes int64
	admitted  chan struct{}
}

// Device is a vfs.FS that has a scheduler of its own.
type Device interface{ GetScheduler() *Scheduler }

// schedulers maps the number of each device of vfs.Default to its *Scheduler.
var schedulers sync.Map

// FindScheduler returns the scheduler of the device that holds path in filesystem, or a
// new one if the device is unknown.
func FindScheduler(filesystem vfs.FS, path string) *Scheduler {
	if device, isDevice := filesystem.(Device); isDevice {
		return device.GetScheduler()
	}
	var status syscall.Stat_t
	if filesystem != vfs.Default || syscall.Stat(path, &status) != nil {
		return new(Scheduler)
	}
	scheduler, _ := schedulers.LoadOrStore(status.Dev, new(Scheduler))
	return scheduler.(*Scheduler)
}

// RecordForeground tells the scheduler of foreground I/O that is never queued, such
// as a read.
func (s *Scheduler) RecordForeground() {
	if last := s.foregroundAt.Load(); last == nil || time.Since(*last) > foregroundMemory/4 {
		s.foregroundAt.Store(new(time.Now()))
	}
}

// Run calls operation, which transfers about sizeBytes, once it is the turn of class.
// If ctx ends first, it returns ctx.Err() without calling it.
func (s *Scheduler) Run(ctx context.Context, class Class, sizeBytes int, operation func() error) error {
	if class == Foreground {
		s.RecordForeground()
	}
	request := &waiter{sizeBytes: min(max(int64(sizeBytes), minOperationBytes), maxPendingBytes), admitted: make(chan struct{})}
	if err := s.waitForAdmission(ctx, class, request); err != nil {
		return err
	}
	defer s.finishOperation(class, request)
	return operation()
}

func (s *Scheduler) waitForAdmission(ctx context.Context, class Class, request *waiter) error {
	state := &s.classes[class]
	s.mutex.Lock()
	state.waiters = append(state.waiters, request)
	s.admitWaiters()
	s.mutex.Unlock()
	select {
	case <-request.admitted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(state.waiters, request); index >= 0 {
		state.waiters = slices.Delete(state.waiters, index, index+1)
	} else {
		s.pendingBytes, state.runningCount = s.pendingBytes-request.sizeBytes, state.runningCount-1
	}
	s.admitWaiters()
	return ctx.Err()
}

func (s *Scheduler) finishOperation(class Class, request *waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	s.pendingBytes, state.runningCount = s.pendingBytes-request.sizeBytes, state.runningCount-1
	if class != Foreground && state.runningCount == 0 && s.hasForeground() {
		state.isPaused = true
		pause := time.Duration(policies[class].pauseFactor) * time.Since(state.batchStartedAt)
		if class != Repair {
			pause = s.scalePause(pause)
		}
		time.AfterFunc(min(pause, maxPause), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			state.isPaused = false
			s.admitWaiters()
		})
	}
	s.admitWaiters()
}

func (s *Scheduler) hasForeground() bool {
	last := s.foregroundAt.Load()
	return last != nil && time.Since(*last) < foregroundMemory
}

// admitWaiters serves the class with the least virtual time for as long as the device has room.
func (s *Scheduler) admitWaiters() {
	for {
		var next *classState
		var weight int64
		for class := range s.classes {
			state := &s.classes[class]
			isBatchFull := Class(class) != Foreground && state.runningCount > 0 && state.batchSize >= policies[class].maxBatchSize
			if len(state.waiters) == 0 || state.isPaused || (isBatchFull && s.hasForeground()) {
				continue
			}
			// A class earns no credit while it is idle or paused.
			if state.virtualTime = max(state.virtualTime, s.virtualTime); next == nil || state.virtualTime < next.virtualTime {
				next, weight = state, policies[class].weight
			}
		}
		// The last operation may exceed the limit, or a large one would wait for an idle device.
		if next == nil || s.pendingBytes >= maxPendingBytes {
			return
		}
		request := next.waiters[0]
		next.waiters, s.virtualTime = slices.Delete(next.waiters, 0, 1), next.virtualTime
		next.virtualTime += request.sizeBytes / weight
		if next.runningCount == 0 {
			next.batchSize = 0
		}
		if next.batchSize++; next.batchSize == 1 || !s.hasForeground() {
			next.batchStartedAt = time.Now()
		}
		s.pendingBytes, next.runningCount = s.pendingBytes+request.sizeBytes, next.runningCount+1
		close(request.admitted)
	}
}
