package multiraft

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// One unreadable batch in an unretired segment fails the next Open of a key node, and makes a storage node depend on
// its peers, although the running replicas no longer need it.
// A host that finds damage therefore truncates every group's log past it, as it does at the hard retention limit.

const (
	logVerificationInterval = time.Hour
	// suspectRetirementTimeout bounds the delay of Close. A group that is stored but not started keeps its segments.
	suspectRetirementTimeout = 10 * time.Second
)

// ReportDamagedSegment retires the segments up to the active one in the background, unless id is retired already or
// names no segment. Damage is rarely confined to the bytes that were read.
func (h *Host) ReportDamagedSegment(id wal.SegmentID) {
	for {
		suspect := h.lastSuspectSegment.Load()
		first, active := h.log.GetReplayRange()
		if id < first || id > active || uint32(id) <= suspect {
			return
		}
		if h.lastSuspectSegment.CompareAndSwap(suspect, uint32(active)) {
			h.config.Logger.Warn("retiring a damaged part of the log", "damaged_segment", id, "last_segment", active)
			h.requestRetention()
			return
		}
	}
}

// VerifyLog reads the part of the log that the next Open would replay, and retires it if it is damaged.
func (h *Host) VerifyLog() {
	id, err := h.log.FindDamagedSegment()
	if err != nil {
		h.config.Logger.Warn("verifying the log failed", "error", err)
	}
	h.ReportDamagedSegment(id)
}

// runLogVerification skips a log that has advanced since the last interval, because its segments retire by themselves.
func (h *Host) runLogVerification(ctx context.Context) {
	for previous, _ := h.log.GetReplayRange(); wait.Sleep(ctx, logVerificationInterval) == nil; {
		first, _ := h.log.GetReplayRange()
		if first == previous {
			h.VerifyLog()
		}
		previous = first
	}
}

func (h *Host) hasSuspectSegments() bool {
	first, _ := h.log.GetReplayRange()
	return uint32(first) <= h.lastSuspectSegment.Load()
}

// waitForSuspectSegments returns once they are retired, the host has stopped, or suspectRetirementTimeout has passed.
func (h *Host) waitForSuspectSegments() {
	for deadline := time.Now().Add(suspectRetirementTimeout); h.hasSuspectSegments() && time.Now().Before(deadline); {
		h.requestRetention()
		select {
		case <-h.stopped:
			return
		case <-time.After(retentionInterval / 4):
		}
	}
}
