package storage

import (
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storageclient"
	"github.com/harbornote/shredstore/internal/wire"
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
func (u *uploadActivity) listAborts(open map[uint64]wire.StorageID, now time.Time, timeout time.Duration) (aborts []storageclient.Command) {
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
			aborts = append(aborts, storageclient.Command{
				Kind: storageclient.CommandAbortUpload, Commit: storageclient.Commit{User: user}, AbortedHandle: handle,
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
	deletions := make([]storageclient.Command, len(items))
	for index, item := range items {
		deletions[index] = storageclient.Command{Kind: storageclient.CommandCommit, Commit: storageclient.Commit{
			User: item.User, IgnoreConfig: true,
			Conditions: []storageclient.Condition{{Key: item.Key, Revision: item.Revision}},
			Mutations:  []storageclient.Mutation{{Operation: storageclient.OperationDelete, Key: item.Key}},
		}}
	}
	r.proposeCommands(deletions)
}
