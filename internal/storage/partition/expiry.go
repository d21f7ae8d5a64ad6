package partition

import (
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// uploadActivity is the leader's record of which uploads are idle. Its clock only
// decides when an abort is proposed; the log decides whether the commit or the
// abort wins.
type uploadActivity struct {
	mutex     sync.Mutex
	idleSince map[uint64]time.Time
}

func (u *uploadActivity) recordActivity(handle uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.idleSince, handle)
}

// listAborts returns a command for each open upload that has been idle for timeout.
func (u *uploadActivity) listAborts(open map[uint64]wire.StorageID, now time.Time, timeout time.Duration) (aborts []storageapi.Command) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	previous := u.idleSince
	u.idleSince = make(map[uint64]time.Time, len(open))
	for handle, user := range open {
		idleSince, wasIdle := previous[handle]
		if !wasIdle {
			idleSince = now
		}
		if u.idleSince[handle] = idleSince; now.Sub(idleSince) >= timeout {
			aborts = append(aborts, storageapi.Command{
				Kind: storageapi.CommandAbortChunkFiles, Commit: storageapi.Commit{User: user}, Upload: storageapi.UploadDescription{Handle: handle},
			})
		}
	}
	return aborts
}

func (r *replica) abortIdleUploads(now time.Time) {
	var open map[uint64]wire.StorageID
	if r.isLeader.Load() {
		open = r.partition.ListUploads()
	}
	r.proposeCommands(r.uploads.listAborts(open, now, r.server.config.UploadTimeout))
}

// deleteExpiredRecords deletes each of items unless it has changed.
func (r *replica) deleteExpiredRecords(items []engine.Item) {
	if !r.isLeader.Load() {
		return
	}
	deletions := make([]storageapi.Command, len(items))
	for index, item := range items {
		deletions[index] = storageapi.Command{Kind: storageapi.CommandCommit, Commit: storageapi.Commit{
			User: item.User, IgnoreConfig: true,
			Conditions: []storageapi.Condition{{Key: item.Key, Revision: item.Revision}},
			Mutations:  []storageapi.Mutation{{Operation: storageapi.OperationDelete, Key: item.Key}},
		}}
	}
	r.proposeCommands(deletions)
}
