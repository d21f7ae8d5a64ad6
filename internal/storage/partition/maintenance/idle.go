package maintenance

import (
	"cmp"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// IdleTracker is the leader's record of which uploads and pins are idle, each by the
// revision of its last renewal. Its clock only decides when an abort is proposed; the
// log decides whether the commit or the abort wins.
type IdleTracker struct {
	mutex     sync.Mutex
	idleSince map[uint64]time.Time
	// openUploads are those of the last report, by revision.
	openUploads map[uint64]engine.UserUpload
}

// SetOpenUploads replaces the uploads that SelectDue considers.
func (t *IdleTracker) SetOpenUploads(uploads []engine.UserUpload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openUploads = make(map[uint64]engine.UserUpload, len(uploads))
	for _, upload := range uploads {
		t.openUploads[upload.Revision] = upload
	}
}

// SelectDue returns those of aborts, and the aborts of those open uploads, whose
// revision has been idle for timeout.
func (t *IdleTracker) SelectDue(aborts map[uint64]*storageapi.Command, now time.Time, timeout time.Duration) (due []storageapi.Command) {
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
			due = append(due, NewUploadCommand(storageapi.CommandAbortUpload, upload))
			delete(t.openUploads, revision)
		}
	}
	return due
}

// NewUploadCommand returns a command that takes effect only if upload has not changed.
func NewUploadCommand(kind storageapi.CommandKind, upload engine.UserUpload) storageapi.Command {
	return storageapi.Command{
		Kind: kind, Commit: storageapi.Commit{User: upload.User}, Upload: storageapi.UploadDescription{ID: upload.ID}, Argument: upload.Revision,
	}
}
