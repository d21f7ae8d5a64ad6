package peerhealth

import (
	"time"

	"github.com/harbornote/shredstore/internal/sys/cpus"
)

const (
	// A process is busy while it uses busyCoreCount cores, or half of its CPUs if that is less.
	busyCoreCount     = 2
	cpuSampleInterval = time.Second
	// busyHoldDuration bridges a stall, during which a busy process uses less.
	busyHoldDuration = 3 * time.Second
)

// cpuMeter tells a node that is slow because of its work from one that is starved or has a bad link.
type cpuMeter struct {
	// getCPUTime is nil if the process's CPU time is unknown.
	getCPUTime        func() time.Duration
	cpuTime           time.Duration
	sampledAt, busyAt time.Time
}

func (m *cpuMeter) takeSample(now time.Time) {
	elapsed := now.Sub(m.sampledAt)
	if m.getCPUTime == nil || elapsed < cpuSampleInterval {
		return
	}
	cpuTime := m.getCPUTime()
	if (cpuTime-m.cpuTime).Seconds()/elapsed.Seconds() >= min(busyCoreCount, float64(cpus.GetCount())/2) {
		m.busyAt = now
	}
	m.cpuTime, m.sampledAt = cpuTime, now
}

// SetCPUTimeReporter sets the source of IsBusy. getCPUTime returns the total of the node's process, and must not block.
func (m *Monitor) SetCPUTimeReporter(getCPUTime func() time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cpu = cpuMeter{getCPUTime: getCPUTime}
}

// IsBusy reports whether the node has recently used so much CPU time that its own work may delay its answers.
func (m *Monitor) IsBusy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.cpu.busyAt) < busyHoldDuration
}
