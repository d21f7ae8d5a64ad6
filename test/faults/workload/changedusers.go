package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/faults/history"
)

// maxWorkerPause spaces the requests of FollowChangedUsers, so that a pass finds both flushed and unflushed changes.
const maxWorkerPause = 500 * time.Millisecond

// FollowChangedUsers adds a worker that reads the feed of changed users through random gateways until the load
// stops, and then to its end. CompleteHistory checks its pages. The scenario must not lose a partition.
func (w *Workload) FollowChangedUsers() {
	cursor := ""
	readPage := func(c *Client) (isAtEnd bool) {
		ctx, cancel := context.WithTimeout(w.t.Context(), requestTimeout)
		defer cancel()
		start := w.Recorder.GetTime()
		page, err := c.admin.ListChangedUsers(ctx, cursor, time.Duration(rand.IntN(2))*feedWait)
		if errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrInvalid) {
			w.t.Errorf("the feed of changed users refused its cursor: %v", err)
			return true
		} else if err != nil {
			return false
		}
		cursor = page.Cursor
		w.changedUsers = append(w.changedUsers, history.ChangedUsersPage{Start: start, End: w.Recorder.GetTime(), Users: page.Users, HasMore: page.HasMore})
		return !page.HasMore
	}
	w.retryUntil(readPage)
	w.goroutines.Go(func() {
		for w.sleep(rand.N(maxWorkerPause)) {
			readPage(w.Clients[rand.IntN(len(w.Clients))])
		}
		w.retryUntil(readPage)
	})
}
