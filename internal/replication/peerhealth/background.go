package peerhealth

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// Background transfers always get minBackgroundRate, in bytes per second, so they end however busy the links are.
	minBackgroundRate = 32 << 20
	// One probe per backgroundProbeInterval measures the queues of the links while transfers run.
	backgroundProbeInterval = 50 * time.Millisecond
	// The rate falls to backgroundDecreaseFactor of the used one after queueSampleCount probes in a row
	// have waited for maxQueueDelay. A busy process delays single probes, and a full link all of them.
	queueSampleCount         = 2
	maxQueueDelay            = 10 * time.Millisecond
	backgroundDecreaseFactor = 0.8
	// Otherwise each probe raises it by backgroundGrowthFactor, up to backgroundHeadroomFactor times the used one.
	backgroundGrowthFactor   = 1.05
	backgroundHeadroomFactor = 4
	// The used rate is an average over about usedRateSampleCount probes.
	usedRateSampleCount = 4
	// At minBackgroundRate, a lasting delay becomes part of a link's round trip within about baseRiseSampleCount probes.
	baseRiseSampleCount = 256
	// backgroundIdleTimeout is the time without a transfer after which the probes end.
	backgroundIdleTimeout = 2 * time.Second
	// backgroundCredit makes up for timers that fire late.
	backgroundCredit = 10 * time.Millisecond
)

// backgroundPacer finds the rate of a node's background transfers that builds no queue on its links. See journal/peer-health.md.
type backgroundPacer struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	usedRate       float64
	nextStartAt    time.Time
	// peer is that of the latest transfer. windowBytes have been admitted since the latest sample.
	peer        wire.NodeID
	windowBytes int
	isProbing   bool
	// baseRoundTrips holds the shortest round trip to each peer. delayedCount probes in a row have exceeded theirs by maxQueueDelay.
	baseRoundTrips map[wire.NodeID]time.Duration
	delayedCount   int
}

// WaitForBandwidth returns when a background transfer of sizeBytes from or to peer may proceed, or ctx ends.
// peer is zero for a destination outside the cluster. Requests that a user waits for must not call it.
func (m *Monitor) WaitForBandwidth(ctx context.Context, peer wire.NodeID, sizeBytes int) error {
	p, now := &m.background, time.Now()
	p.mutex.Lock()
	if !p.isProbing {
		p.isProbing, p.bytesPerSecond, p.baseRoundTrips = true, max(p.bytesPerSecond, minBackgroundRate), map[wire.NodeID]time.Duration{}
		m.config.StartGoroutine(m.probeQueues)
	}
	p.peer = peer
	// A slot is taken only when it is due, so that a new rate also applies to the transfers that wait.
	for now.Before(p.nextStartAt) {
		delay := p.nextStartAt.Sub(now)
		p.mutex.Unlock()
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
		p.mutex.Lock()
		now = time.Now()
	}
	defer p.mutex.Unlock()
	duration := time.Duration(float64(sizeBytes) / p.bytesPerSecond * float64(time.Second))
	p.nextStartAt, p.windowBytes = now.Add(duration-min(now.Sub(p.nextStartAt), backgroundCredit)), p.windowBytes+sizeBytes
	return nil
}

// probeQueues runs until no transfer has started for backgroundIdleTimeout.
func (m *Monitor) probeQueues(ctx context.Context) {
	p := &m.background
	for isProbing := true; isProbing && ctx.Err() == nil; {
		p.mutex.Lock()
		peer := p.peer
		p.mutex.Unlock()
		if peer == 0 || peer == m.config.Self {
			peer = m.findHealthyPeer()
		}
		sentAt := time.Now()
		roundTripTime, isAnswered := m.measureRoundTrip(ctx, peer)
		_ = wait.Sleep(ctx, backgroundProbeInterval-time.Since(sentAt))
		p.mutex.Lock()
		p.adjustRateLocked(isAnswered && p.isQueuedLocked(peer, roundTripTime), time.Since(sentAt))
		p.isProbing = time.Since(p.nextStartAt) < backgroundIdleTimeout
		isProbing = p.isProbing
		p.mutex.Unlock()
	}
}

// findHealthyPeer returns a node that shares a partition with this one, or zero.
func (m *Monitor) findHealthyPeer() wire.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peers := m.getPeerGroupLocked()
	if peers == nil {
		return 0
	}
	isHealthy := func(t *target) bool { return !t.peer.isSilent() && t.peer.GetReport(time.Now()).Slowness == NotSlow }
	if index := slices.IndexFunc(peers.targets, isHealthy); index >= 0 {
		return peers.targets[index].id
	}
	return 0
}

// measureRoundTrip sends one probe without a vote, unless peer is zero.
func (m *Monitor) measureRoundTrip(ctx context.Context, peer wire.NodeID) (_ time.Duration, isAnswered bool) {
	if peer == 0 {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, maxRoundTripTime)
	defer cancel()
	probe, sentAt := message{Report: m.GetOwnReport()}, time.Now()
	_, err := m.config.SendProbe(ctx, peer, probe.encode())
	return time.Since(sentAt), err == nil
}

// isQueuedLocked records roundTripTime, and reports whether that has waited in a queue.
func (p *backgroundPacer) isQueuedLocked(peer wire.NodeID, roundTripTime time.Duration) bool {
	base, exists := p.baseRoundTrips[peer]
	if !exists || roundTripTime < base {
		base = roundTripTime
	} else if p.bytesPerSecond <= minBackgroundRate {
		base += (roundTripTime - base) / baseRiseSampleCount
	}
	p.baseRoundTrips[peer] = base
	return roundTripTime-base >= maxQueueDelay
}

// adjustRateLocked ends a window that has lasted for duration.
func (p *backgroundPacer) adjustRateLocked(isQueued bool, duration time.Duration) {
	p.usedRate += (float64(p.windowBytes)/duration.Seconds() - p.usedRate) / usedRateSampleCount
	p.windowBytes = 0
	if !isQueued {
		p.delayedCount = 0
		p.bytesPerSecond = min(p.bytesPerSecond*backgroundGrowthFactor, max(p.bytesPerSecond, p.usedRate*backgroundHeadroomFactor))
	} else if p.delayedCount++; p.delayedCount >= queueSampleCount {
		p.bytesPerSecond = max(min(p.bytesPerSecond, p.usedRate)*backgroundDecreaseFactor, minBackgroundRate)
	}
}
