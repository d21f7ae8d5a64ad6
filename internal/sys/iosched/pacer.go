package iosched

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stepDuration is how long a background task computes between two pauses. The runtime would let it keep a
	// processor for 10 ms, and does not poll the network while all processors are busy.
	stepDuration = time.Millisecond
	// maxStepDuration limits what a step is charged. The rest was spent waiting, not computing.
	maxStepDuration = 2 * stepDuration
	// itemsPerClockRead keeps Pacer.CountItem cheap.
	itemsPerClockRead = 64
	// A task without a backlog pauses for cpuPauseFactor times the length of each step.
	cpuPauseFactor = 3
	// burstPauseFactor multiplies the pauses of computation and of I/O during a burst.
	burstPauseFactor = 4

	// A burst is a window of burstWindow in which the log grew burstRatio times as fast as its mean over about
	// meanWindow, and by at least minBurstBytes. A lasting rise therefore counts as a burst for a few seconds only.
	burstWindow   = 50 * time.Millisecond
	meanWindow    = 4 * time.Second
	burstRatio    = 1.2
	minBurstBytes = 512 << 10
)

// logMeter measures the growth and the syncs of the log.
type logMeter struct {
	totalBytes atomic.Int64

	mutex              sync.Mutex
	windowStart        time.Time
	windowBytes        int
	meanBytesPerSecond float64
	burstEnd           time.Time
	syncs              syncMeter
}

// RecordLogWrite is RecordForeground for a write of sizeBytes to a log.
func (s *Scheduler) RecordLogWrite(sizeBytes int) {
	s.RecordForeground()
	m, now := &s.log, time.Now()
	m.totalBytes.Add(int64(sizeBytes))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.windowBytes += sizeBytes
	elapsed := now.Sub(m.windowStart)
	if elapsed < burstWindow {
		return
	}
	bytesPerSecond := float64(m.windowBytes) / elapsed.Seconds()
	if m.windowBytes >= minBurstBytes && bytesPerSecond > burstRatio*m.meanBytesPerSecond {
		m.burstEnd = now.Add(2 * burstWindow)
	}
	m.meanBytesPerSecond += (bytesPerSecond - m.meanBytesPerSecond) * min(elapsed.Seconds()/meanWindow.Seconds(), 1)
	m.windowStart, m.windowBytes = now, 0
}

// GetLoggedBytes returns the sum of the arguments of RecordLogWrite.
func (s *Scheduler) GetLoggedBytes() int64 { return s.log.totalBytes.Load() }

// scalePause lengthens pause during a burst.
func (s *Scheduler) scalePause(pause time.Duration) time.Duration {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if time.Now().Before(s.log.burstEnd) {
		return burstPauseFactor * pause
	}
	return pause
}

// Pacer spreads the computation of one background task over time while the device has foreground I/O. It is not
// safe for concurrent use. Its methods may sleep, so their caller must hold no lock that a request needs.
// A nil Pacer never sleeps.
type Pacer struct {
	scheduler     *Scheduler
	getUrgency    func() float64
	stepStartedAt time.Time
	itemCount     int
	// duePause collects pauses that are too short for a timer.
	duePause time.Duration
	// Below maxDeferredUrgency the task's I/O stops while the log is slow or in a burst.
	maxDeferredUrgency float64
}

// NewPacer starts a task. getUrgency measures its backlog: at 0 or less the task gets a quarter of
// a core, and at 1 or more it does not pause. A nil getUrgency means 0.
func (s *Scheduler) NewPacer(getUrgency func() float64) *Pacer {
	return &Pacer{scheduler: s, getUrgency: getUrgency, stepStartedAt: time.Now()}
}

// NewDeferringPacer is NewPacer for a task that nothing waits for. While getUrgency is below maxDeferredUrgency, its I/O
// also stops whenever the log is slow or in a burst.
func (s *Scheduler) NewDeferringPacer(getUrgency func() float64, maxDeferredUrgency float64) *Pacer {
	pacer := s.NewPacer(getUrgency)
	pacer.maxDeferredUrgency = maxDeferredUrgency
	return pacer
}

// CountItem is PauseIfDue for work of about a microsecond.
func (p *Pacer) CountItem() {
	if p == nil {
		return
	}
	if p.itemCount++; p.itemCount%itemsPerClockRead == 0 {
		p.PauseIfDue()
	}
}

// PauseIfDue pauses if the task has run for stepDuration since its last pause.
func (p *Pacer) PauseIfDue() {
	if p == nil {
		return
	}
	elapsed := time.Since(p.stepStartedAt)
	if elapsed < stepDuration {
		return
	}
	if urgency := p.measureUrgency(); urgency < 1 && p.scheduler.hasForeground() {
		p.duePause += p.scheduler.scalePause(time.Duration(cpuPauseFactor * (1 - urgency) * float64(min(elapsed, maxStepDuration))))
	}
	if p.duePause >= stepDuration {
		time.Sleep(p.duePause)
		p.duePause = 0
	}
	p.stepStartedAt = time.Now()
}

func (p *Pacer) measureUrgency() float64 {
	if p.getUrgency == nil {
		return 0
	}
	return max(p.getUrgency(), 0)
}

// waitWhileDeferred stops a deferring task, and any other one while the log is slower than its urgency tolerates.
func (p *Pacer) waitWhileDeferred() {
	for deferral := p.scheduler.getDeferral(); deferral > 0 && p.measureUrgency() < p.maxDeferredUrgency; deferral = p.scheduler.getDeferral() {
		time.Sleep(deferral)
	}
	p.scheduler.waitWhileLogIsSlow(p.measureUrgency)
}

// Exclude calls operation, which waits for I/O, once that is no longer deferred, and does not charge its duration to the task.
func (p *Pacer) Exclude(operation func() error) error {
	if p == nil {
		return operation()
	}
	startedAt := time.Now()
	p.waitWhileDeferred()
	err := operation()
	p.stepStartedAt = p.stepStartedAt.Add(time.Since(startedAt))
	return err
}
