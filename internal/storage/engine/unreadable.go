package engine

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// unreadableSegments holds, for each segment, when the device first failed a read of compaction.
type unreadableSegments map[wal.SegmentID]time.Time

// omitPostponed removes the files whose read error is too recent to prove that their values are lost.
func (u unreadableSegments) omitPostponed(files []*candidate, now time.Time) []*candidate {
	isPostponed := func(segment wal.SegmentID) bool {
		failedAt, hasFailed := u[segment]
		return hasFailed && now.Sub(failedAt) < durable.ReadErrorTimeout
	}
	return slices.DeleteFunc(files, func(file *candidate) bool { return slices.ContainsFunc(file.segments, isPostponed) })
}

// isLoss reports whether err, from a read of the current source, justifies dropping the payload.
func (c *extentCopier) isLoss(err error) bool {
	_, hasFailedBefore := c.unreadable[c.source.segment]
	return errors.Is(err, wire.ErrCorrupt) && (hasFailedBefore || !errors.Is(err, syscall.EIO))
}

// postponeUnreadable returns nil if err is a first read error of the copier's source, which it records.
func (m *marking) postponeUnreadable(copier *extentCopier, err error) error {
	if !errors.Is(err, wire.ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		return err
	}
	m.engine.config.Logger.Error("compaction skips a file that cannot be read", "error", err)
	copier.unreadable[copier.source.segment] = m.now
	if pack := copier.source.pack; pack != nil {
		for _, segment := range pack.segments {
			copier.unreadable[segment] = m.now
		}
	}
	m.report.HasLostValues = true
	m.engine.reclaimer.requestPass()
	return nil
}
