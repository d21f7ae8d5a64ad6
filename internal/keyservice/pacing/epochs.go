// Package pacing decides how fast erasures are accepted and removed, so that a wave of
// them does not delay key lookups. No decision here affects safety.
package pacing

import (
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
)

const (
	// epochInterval is the time for which removals accumulate into one batch.
	epochInterval = 100 * time.Millisecond
	// minEpochInterval applies to unused seal keys. It lets the members'
	// publications of one round share an epoch.
	minEpochInterval = 15 * time.Millisecond
	// maxEpochBytes is small because lookups wait while an entry is sent and applied.
	maxEpochBytes = 512 << 10
	// Until minBacklogCount removals wait, an epoch has half that size. A creation waits less for it in each stage,
	// but it shares fewer ancestors, which would lower the highest rate. See journal/key-service-speed.md.
	minBacklogCount = 2048
)

// EpochSchedule decides when the next epoch is due and how large it may be. It is not
// safe for concurrent use.
type EpochSchedule struct {
	*RemovalPacer
	epochWindow
	// ExpectedUserCount makes the tree at least as deep as that many users would.
	ExpectedUserCount uint64

	getShape func() keytree.Shape
	// dueSince is when work for the next epoch was first seen, if hasWork.
	dueSince time.Duration
	hasWork  bool
}

// NewEpochSchedule returns the schedule of one leadership term.
func NewEpochSchedule(clock timing.Clock, getShape func() keytree.Shape) *EpochSchedule {
	return &EpochSchedule{RemovalPacer: NewRemovalPacer(clock), epochWindow: epochWindow{limit: maxInFlightEpochCount}, getShape: getShape}
}

// GetRemovalLimit returns the most removals of an epoch that does work in a tree of userCount users.
func (s *EpochSchedule) GetRemovalLimit(work erasure.EpochWork, userCount uint64) uint64 {
	_, pacedLimit := s.getAllowance()
	epochBytes := maxEpochBytes
	if work.RemovalCount < minBacklogCount {
		epochBytes /= 2
	}
	return min(pacedLimit, uint64(max(1, epochBytes/s.getShape().EstimateRemovalBytes(userCount))))
}

// GetDelay returns the time until an epoch that does work is due.
func (s *EpochSchedule) GetDelay(work erasure.EpochWork, userCount uint64) time.Duration {
	if work.InFlightCount >= s.limit {
		return epochInterval // The end of an epoch in flight makes the caller ask again.
	}
	now := s.clock.GetMonotonicTime()
	if !s.hasWork {
		s.hasWork, s.dueSince = true, now
	}
	interval := epochInterval
	if work.RemovalCount >= s.GetRemovalLimit(work, userCount) {
		interval = 0
	} else if work.HasUnusedKey {
		interval = minEpochInterval
	}
	nextEpochAt, _ := s.getAllowance()
	return max(0, s.dueSince+interval-now, nextEpochAt-now)
}

// RecordEpoch notes that an epoch with removalCount removals was built.
func (s *EpochSchedule) RecordEpoch(removalCount int) {
	s.hasWork = false
	s.recordEpoch(removalCount)
}
