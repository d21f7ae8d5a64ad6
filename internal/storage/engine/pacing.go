package engine

import (
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// Each background task pauses between its steps, the less the larger its backlog is. See journal/background-pacing.md.
const (
	// A flush that nobody waits for starts at this urgency, because reads search two buffers until it ends.
	minFlushUrgency = 0.5
	// A compaction of the index no longer pauses at urgentSublevelCount sublevels of level 0, each of which a read must search.
	urgentSublevelCount = 2 * compactedSublevelCount
	// Up to this urgency, which is 12 sublevels, it yields the device to a slow log.
	maxDeferredCompactionUrgency = 2
	// leaderWorkEntryCount entries may be scanned with pauses in one call of FindWork.
	leaderWorkEntryCount = 500_000
)

// ingestLock is a mutex whose holder can tell that a task which must not be delayed is waiting.
type ingestLock struct {
	sync.Mutex
	urgentWaiterCount atomic.Int64
}

// Lock also ends the pauses of the holder.
func (l *ingestLock) Lock() {
	l.urgentWaiterCount.Add(1)
	l.Mutex.Lock()
	l.urgentWaiterCount.Add(-1)
}

func (l *ingestLock) lockInBackground() { l.Mutex.Lock() }

// getFlushUrgency reaches 1 when the next flush is due.
func (e *Engine) getFlushUrgency() float64 {
	if e.ingestMutex.urgentWaiterCount.Load() > 0 {
		return 1
	}
	return minFlushUrgency + (1-minFlushUrgency)*float64(e.bufferedBytes.Load())/float64(e.config.WriteBufferBytes)
}

func (e *Engine) getIndexCompactionUrgency() float64 {
	return float64(e.sublevelCount.Load()-compactedSublevelCount) / (urgentSublevelCount - compactedSublevelCount)
}

// newReclaimPacer lets a pass pause until the log has grown by a fraction of what makes the next pass urgent.
// It requires the reclaimer's mutex.
func (e *Engine) newReclaimPacer(policy values.Policy) *iosched.Pacer {
	if policy.IsDiskFull {
		return nil
	}
	scheduler := e.config.Scheduler
	startBytes, allowedBytes := scheduler.GetLoggedBytes(), max(values.GetPacedGrowthBytes(e.reclaimer.liveBytes, policy.FreeDiskBytes), 1)
	getUrgency := func() float64 { return float64(scheduler.GetLoggedBytes()-startBytes) / float64(allowedBytes) }
	return scheduler.NewDeferringPacer(getUrgency, values.MaxDeferredUrgency)
}
