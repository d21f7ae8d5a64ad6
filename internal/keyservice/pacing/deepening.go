package pacing

import "time"

// See journal/tree-deepening.md for these values.
const (
	// maxDeepeningBytes bounds an epoch that splits leaves. One follows another after
	// minDeepeningInterval to maxDeepeningInterval.
	maxDeepeningBytes    = maxEpochBytes / 2
	minDeepeningInterval = 50 * time.Millisecond
	maxDeepeningInterval = 500 * time.Millisecond
	// delayPerRemoval gives the longest interval from 1,800 removals/s on.
	delayPerRemoval = 500 * time.Microsecond
	// archiveCheckInterval is the number of deepenings between two waits for the key archive. Twice
	// as many are an eighth of the backlog that would leave a gap in the archive.
	archiveCheckInterval = 32
)

// GetSplitLimit returns the most leaves that a deepening may split in a tree of userCount
// users, or zero if the tree is deep enough.
func (s *EpochSchedule) GetSplitLimit(userCount uint64) int {
	shape := s.getShape()
	if !shape.NeedsDeepening(max(userCount, s.ExpectedUserCount)) {
		return 0
	}
	// Adjacent leaves share their ancestors, which outweighs their new children.
	return max(1, maxDeepeningBytes/shape.EstimateRemovalBytes(userCount))
}

// DeepeningInput is what the pace of a deepening depends on.
type DeepeningInput struct {
	Now time.Duration
	// RemovedCount and Sequence are those of the state. ArchivedSequence is that of the key archive.
	RemovedCount, Sequence, ArchivedSequence uint64
	HasLaggingMember                         bool
}

// DeepeningPacer spaces the epochs of a deepening, which is never urgent. They yield to a wave
// of removals, and slow down while a member lags, whose log would be truncated within minutes.
// They stop while the key archive is behind. The zero value is ready for use.
type DeepeningPacer struct {
	last           DeepeningInput
	deepeningCount int
	// awaitedSequence must be archived before the next multiple of archiveCheckInterval.
	awaitedSequence uint64
}

// GetDelay returns the time after which to ask again, or zero if a deepening is due.
func (p *DeepeningPacer) GetDelay(input DeepeningInput) time.Duration {
	if p.awaitedSequence == 0 {
		p.awaitedSequence = input.Sequence // Otherwise each new leader would add to the backlog.
	}
	if p.deepeningCount%archiveCheckInterval == 0 && input.ArchivedSequence < p.awaitedSequence {
		return minDeepeningInterval
	}
	interval := maxDeepeningInterval
	if !input.HasLaggingMember {
		interval = min(interval, minDeepeningInterval+time.Duration(input.RemovedCount-p.last.RemovedCount)*delayPerRemoval)
	}
	// A member may lag for a moment only, and nothing wakes the caller when it has caught up.
	return min(max(0, p.last.Now+interval-input.Now), minDeepeningInterval)
}

// RecordDeepening notes that a deepening was proposed after GetDelay of input.
func (p *DeepeningPacer) RecordDeepening(input DeepeningInput) {
	if p.deepeningCount%archiveCheckInterval == 0 {
		p.awaitedSequence = input.Sequence
	}
	p.last, p.deepeningCount = input, p.deepeningCount+1
}
