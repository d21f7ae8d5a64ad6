package partition

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// idleTracker is the leader's record of which uploads and pins are idle, each by the
// revision of its last renewal. Its clock only decides when an abort is proposed; the
// log decides whether the commit or the abort wins.
type idleTracker struct {
	mutex     sync.Mutex
	idleSince map[uint64]time.Time
	// openUploads are those of the last report, by revision.
	openUploads map[uint64]engine.UserUpload
}

func (t *idleTracker) setOpenUploads(uploads []engine.UserUpload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openUploads = make(map[uint64]engine.UserUpload, len(uploads))
	for _, upload := range uploads {
		t.openUploads[upload.Revision] = upload
	}
}

// selectDue returns those of aborts, and the aborts of those open uploads, whose
// revision has been idle for timeout.
func (t *idleTracker) selectDue(aborts map[uint64]*storageapi.Command, now time.Time, timeout time.Duration) (due []storageapi.Command) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.idleSince
	t.idleSince = make(map[uint64]time.Time, len(previous))
	isDue := func(revision uint64) bool {
		t.idleSince[revision] = cmp.Or(previous[revision], now)
		return now.Sub(t.idleSince[revision]) >= timeout
	}
	for revision, abort := range aborts {
		if isDue(revision) {
			due = append(due, *abort)
		}
	}
	for revision, upload := range t.openUploads {
		if isDue(revision) {
			due = append(due, newUploadCommand(storageapi.CommandAbortUpload, upload))
			delete(t.openUploads, revision)
		}
	}
	return due
}

// newUploadCommand returns a command that takes effect only if upload has not changed.
func newUploadCommand(kind storageapi.CommandKind, upload engine.UserUpload) storageapi.Command {
	return storageapi.Command{
		Kind: kind, Commit: storageapi.Commit{User: upload.User}, Upload: storageapi.UploadDescription{ID: upload.ID}, Argument: upload.Revision,
	}
}

// newPartitionCommand returns a command that concerns no user. Splits keep the start
// of a partition's range, so that is where the command is addressed.
func (r *replica) newPartitionCommand(kind storageapi.CommandKind, argument uint64) *storageapi.Command {
	descriptor, _ := r.partition.GetDescriptor()
	return &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: descriptor.Range.Start}, Argument: argument}
}

// expireIdleState aborts the uploads and removes the pins whose owners have gone.
func (r *replica) expireIdleState(now time.Time) {
	aborts := map[uint64]*storageapi.Command{}
	if r.isLeader.Load() {
		for handle, user := range r.partition.ListUploads() {
			aborts[handle] = &storageapi.Command{
				Kind: storageapi.CommandAbortChunkFiles, Commit: storageapi.Commit{User: user}, Upload: storageapi.UploadDescription{Handle: handle},
			}
		}
		for id, pin := range r.partition.ListPins() {
			aborts[pin.RenewalRevision] = r.newPartitionCommand(storageapi.CommandUnpinBlobs, id)
		}
	} else {
		r.idle.setOpenUploads(nil)
	}
	r.proposeCommands(r.idle.selectDue(aborts, now, r.server.config.UploadTimeout))
}

// startLeaderWork finds the leader's open and dead uploads, and deletes expired records.
func (r *replica) startLeaderWork(now time.Time, entryBudget int) {
	wallTime := r.server.config.Endpoint.GetClock().ToWallTime(now)
	report, err := r.partition.FindWork(r.ctx, engine.WorkRequest{Now: wallTime, EntryBudget: entryBudget, HandleExpired: func(items []engine.Item) error {
		if r.isIncomplete() {
			return nil // The holds of the users may not have been reapplied yet.
		}
		return r.deleteExpired(items, now)
	}})
	if !r.isLeader.Load() {
		return
	}
	r.logFailure("find expired records and dead uploads", err)
	// The lost replicas may have committed an upload that the survivor knows as open.
	r.idle.setOpenUploads(slices.DeleteFunc(report.OpenUploads, func(upload engine.UserUpload) bool {
		return r.isSharedWithEarlierReplicas(upload.Revision)
	}))
	report.DeadUploads = slices.DeleteFunc(report.DeadUploads, r.isPartOfEarlierReplicas)
	r.deletions.add(&report, time.Now())
}
