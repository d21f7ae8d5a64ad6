package partition

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// maxWatchCount bounds the watches of one replica. Each takes about 500 bytes.
const maxWatchCount = 1 << 17

// watch is an unanswered call of storageapi.MethodWatchUser.
type watch struct {
	request transport.Request
	expiry  *time.Timer
}

// watchTable holds the watches of a leader. A reply only tells a gateway to scan again, so an
// early one is harmless. It is safe for concurrent use.
type watchTable struct {
	// count lets a partition without watches apply entries without the mutex.
	count  atomic.Int32
	mutex  sync.Mutex
	byUser map[wire.StorageID][]*watch
}

// replaceWatch ends the caller's earlier watch of user, which it has abandoned. It returns nil for a one-way message.
func (t *watchTable) replaceWatch(user wire.StorageID, request transport.Request) (*watch, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeWatchLocked(user, slices.IndexFunc(t.byUser[user], func(earlier *watch) bool { return earlier.request.Peer.ID == request.Peer.ID }), nil)
	if request.IsOneWay() {
		return nil, nil
	} else if t.count.Load() >= maxWatchCount {
		return nil, fmt.Errorf("watch count at limit %d: %w", maxWatchCount, wire.ErrOverloaded)
	}
	if t.byUser == nil {
		t.byUser = make(map[wire.StorageID][]*watch)
	}
	added := &watch{request: request}
	added.expiry = time.AfterFunc(min(cmp.Or(request.GetTimeout(), storageapi.WatchLifetime), storageapi.WatchLifetime), func() { t.finishWatch(user, added, nil) })
	t.byUser[user] = append(t.byUser[user], added)
	t.count.Add(1)
	return added, nil
}

// finishWatch answers finished with err, unless it has been answered.
func (t *watchTable) finishWatch(user wire.StorageID, finished *watch, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeWatchLocked(user, slices.Index(t.byUser[user], finished), err)
}

// removeWatchLocked answers the watch of user at index with err, unless index is negative.
func (t *watchTable) removeWatchLocked(user wire.StorageID, index int, err error) {
	if index < 0 {
		return
	}
	finished := t.byUser[user][index]
	if t.byUser[user] = slices.Delete(t.byUser[user], index, index+1); len(t.byUser[user]) == 0 {
		delete(t.byUser, user)
	}
	t.replyLocked(finished, err)
}

func (t *watchTable) replyLocked(finished *watch, err error) {
	finished.expiry.Stop()
	finished.request.Reply(nil, err)
	t.count.Add(-1)
}

// notifyUsers answers the watches of users, whose changes must already be visible to scans.
func (t *watchTable) notifyUsers(users []wire.StorageID) {
	if t.count.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, user := range users {
		t.notifyUserLocked(user)
	}
}

// notifyAll answers every watch, because the replica may not learn of further changes.
func (t *watchTable) notifyAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for user := range t.byUser {
		t.notifyUserLocked(user)
	}
}

func (t *watchTable) notifyUserLocked(user wire.StorageID) {
	for _, notified := range t.byUser[user] {
		t.replyLocked(notified, nil)
	}
	delete(t.byUser, user)
}

// handleWatchUser adds the watch first and checks the replica afterwards, so that either
// the check or a notification sees each event.
func (s *Server) handleWatchUser(request transport.Request) {
	decoder := wire.NewDecoder(request.Payload)
	r, err := s.beginCall(wire.PartitionID(decoder.Uint32()), request.Peer.Role)
	if err != nil {
		request.Reply(nil, err)
		return
	}
	var added *watch
	scan, err := storageapi.DecodeChangeScan(decoder)
	if err == nil {
		request.Payload = nil // The watch must not keep the connection's buffer alive.
		added, err = r.watches.replaceWatch(scan.User, request)
	}
	if added == nil {
		request.Reply(nil, err)
		s.calls.Done()
		return
	}
	go func() {
		defer s.calls.Done()
		if hasChanged, err := r.hasUserChanged(scan.User, scan.Since); hasChanged || err != nil {
			r.watches.finishWatch(scan.User, added, err)
		}
	}()
}

// hasUserChanged fails unless the replica leads the partition of user.
func (r *replica) hasUserChanged(user wire.StorageID, since storageapi.Stamp) (bool, error) {
	r.server.limits.scans.running <- struct{}{}
	defer func() { <-r.server.limits.scans.running }()
	if !r.isLeader.Load() || r.ctx.Err() != nil {
		return false, fmt.Errorf("partition %d cannot be watched here: %w", r.partition.ID(), wire.ErrNotLeader)
	}
	page, err := r.partition.ScanChanges(&storageapi.ChangeScan{User: user, Since: since, Limit: 1}, maxChangePageBytes)
	return len(page.Items) > 0 || page.IsExpired, err
}
