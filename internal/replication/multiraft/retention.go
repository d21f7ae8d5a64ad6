package multiraft

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// softRetentionDivisor relates MaxRetainedBytes to the log that is kept
	// while no member lags. That part bounds the replay after a restart, and
	// sets how often state machines flush and idle groups rewrite their state.
	softRetentionDivisor = 16
	retentionInterval    = 200 * time.Millisecond
)

// getRetentionLimits also returns the active segment, and whether any segment
// is due to be retired.
func (h *Host) getRetentionLimits() (limits core.RetentionLimits, active wal.SegmentID, isExceeded bool) {
	first, active := h.log.GetReplayRange()
	suspect := wal.SegmentID(h.lastSuspectSegment.Load())
	getLimit := func(retainedBytes int64) wal.SegmentID {
		return max(wal.SegmentID(max(int64(active)+1-max(retainedBytes/h.config.SegmentBytes, 1), 0)), min(suspect+1, active))
	}
	limits = core.RetentionLimits{
		Soft: getLimit(h.config.MaxRetainedBytes / softRetentionDivisor),
		Hard: getLimit(max(h.config.MaxRetainedBytes, 2*h.config.SegmentBytes)),
	}
	if !h.config.StoresValues {
		limits.SnapshotBytesPerSegment = h.config.SegmentBytes
	}
	return limits, active, first < limits.Soft || first <= suspect
}

// isUnused reports whether the host has neither started a group nor written a batch since Open. Its directory may
// then be an unfinished copy, in which a segment only seems to hold nothing that a group needs.
func (h *Host) isUnused() bool {
	return !h.hasStartedGroup.Load() && h.GetPosition().Sequence == h.GetPositionAtOpen().Sequence
}

func (h *Host) requestRetention() {
	if _, _, isExceeded := h.getRetentionLimits(); isExceeded && (!h.isUnused() || h.hasSuspectSegments()) {
		select {
		case h.retentionRequests <- struct{}{}:
		default:
		}
	}
}

// runRetention is separate from the clock because it waits for the disk.
func (h *Host) runRetention(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.retentionRequests:
		}
		if err := h.retireSegments(); err != nil {
			h.fail(err)
			return
		}
		if wait.Sleep(ctx, retentionInterval) != nil {
			return
		}
	}
}

// retireSegments retires what no group needs, and asks the groups that still
// need old segments to release them.
func (h *Host) retireSegments() error {
	h.log.EndSegment(wal.SegmentID(h.lastSuspectSegment.Load()))
	// A group that is created after this point writes to active or later.
	limits, oldestNeeded, _ := h.getRetentionLimits()
	h.mutex.Lock()
	for id, log := range h.logs {
		if log.GetOldestSegment() < limits.Soft {
			if group := h.groups[id]; group != nil {
				group.enqueueTask(func(r *core.Replica) { r.ReleaseSegments(limits) })
			} else if log.StateSegment < limits.Soft && !log.IsDamaged() {
				log.WriteState(raftlog.RecordState, log.State)
			}
		}
		oldestNeeded = min(oldestNeeded, log.GetOldestSegment())
	}
	h.mutex.Unlock()
	if err := h.log.RetireBefore(oldestNeeded); err != nil || h.config.StoresValues {
		return err
	}
	for _, segment := range h.log.ListSegments() {
		if segment.IsRetired {
			if err := h.log.Free(segment.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
