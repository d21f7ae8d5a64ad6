package values

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// unreadableSegments holds, for each segment, when the device last failed a read of compaction.
type unreadableSegments map[wal.SegmentID]time.Time

// omitPostponed removes the files whose last read error is recent. Repair from peers makes them garbage in the meantime.
func (u unreadableSegments) omitPostponed(files []*Candidate, now time.Time) []*Candidate {
	isPostponed := func(segment wal.SegmentID) bool {
		failedAt, hasFailed := u[segment]
		return hasFailed && now.Sub(failedAt) < durable.ReadErrorTimeout
	}
	return slices.DeleteFunc(files, func(file *Candidate) bool { return slices.ContainsFunc(file.segments, isPostponed) })
}

// isLoss reports whether err, from a read of a payload, justifies dropping it. An I/O error
// never does, because the same outage may hide the peers' copies, for any duration.
func isLoss(err error) bool {
	return errors.Is(err, wire.ErrCorrupt) && !errors.Is(err, syscall.EIO)
}
