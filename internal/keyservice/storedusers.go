package keyservice

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// recordStoredUsers keeps state.ArchiveRecord.StoredChunkCount current. While no copy of the key archive is writable,
// a later leader then withholds only the keys of the last creations, whatever its memory holds.
func (a *archiver) recordStoredUsers() {
	for t := a.term; waitForEvent(t.ctx, tailCheckInterval, nil); {
		view := t.state.View()
		if view.Version < wire.ClusterVersion6 || view.ListingChunkCount == view.Archive.StoredChunkCount {
			continue
		}
		if a.advanced.waitUntil(t.ctx, driver.NoTimeout, func() bool { return t.mirrors.isStored(view.Mark.Sequence) }) {
			_, err := t.propose(t.ctx, &state.RecordStoredUsers{ChunkCount: view.ListingChunkCount})
			t.reportProblem(t.ctx, "record the archived users", err)
		}
	}
}

// readRecentUsers returns the users that follow state.ArchiveRecord.StoredChunkCount.
func (a *archiver) readRecentUsers() *lookup.RecentUsers {
	users, err := a.term.unlocked.FindRecentUsers(a.term.state.View().Archive.StoredChunkCount)
	a.term.reportProblem(a.term.ctx, "list the unarchived users", err)
	return users
}
