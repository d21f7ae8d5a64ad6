package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	permanentUserCount = 16
	// eraserCount goroutines each create a user, let the workers use her, and
	// usually erase her.
	eraserCount     = 4
	maxUserLifetime = 2 * time.Second
	retryDelay      = 50 * time.Millisecond
)

// listWritePercents returns the share of writes of each worker of a gateway.
func listWritePercents() []int {
	const longRunFactor = 4
	percents := []int{0, 0, 50, 50, 70, 70}
	if harness.IsLongRun() {
		return slices.Repeat(percents, longRunFactor)
	}
	return percents
}

// Workload drives one cluster and records one history.
type Workload struct {
	Recorder *history.Recorder
	// Clients holds one client for each gateway, in the gateways' order.
	Clients []*Client
	// ExpiredCursorCount counts the cursors of the change feed that were refused. Only a lost partition explains one.
	ExpiredCursorCount atomic.Int64

	t        testing.TB
	target   Target
	seed     uint64
	contents contentIndex
	users    syncList[*user]
	// devices maps a user ID and a prefix to its *sharedDevice.
	devices sync.Map
	// changedUsers belongs to the goroutine of FollowChangedUsers until the load has stopped.
	changedUsers []history.ChangedUsersPage
	// probeCount numbers the users and bodies of probes.
	probeCount atomic.Uint64

	loadContext context.Context
	stopLoad    context.CancelFunc
	// retryContext ends harness.Timeout after the load.
	retryContext context.Context
	stopRetries  context.CancelFunc
	goroutines   sync.WaitGroup
}

// StartOn creates the permanent users and starts the load. Finish ends it.
func StartOn(t testing.TB, target Target, seed uint64) *Workload {
	t.Helper()
	w := &Workload{Recorder: history.NewRecorder(), t: t, target: target, seed: seed}
	w.retryContext, w.stopRetries = context.WithCancel(t.Context())
	w.loadContext, w.stopLoad = context.WithCancel(w.retryContext)
	t.Cleanup(w.saveHistoryIfFailed)
	t.Cleanup(w.goroutines.Wait)
	for _, gateway := range target.Gateways {
		w.Clients = append(w.Clients, w.newClient(t, gateway))
	}
	defer time.AfterFunc(harness.Timeout, w.stopRetries).Stop()
	for index := range permanentUserCount {
		w.createUser(fmt.Sprint("permanent-", index), index%3 == 0)
	}
	harness.RequireNoError(t, w.retryContext.Err())
	streams := rand.New(rand.NewPCG(seed, 0))
	for _, client := range w.Clients {
		for _, writePercent := range target.WritePercents {
			requester := worker{w, client, rand.New(rand.NewPCG(seed, streams.Uint64()))}
			w.goroutines.Go(func() { requester.runRequests(writePercent) })
		}
	}
	for index := range eraserCount {
		random := rand.New(rand.NewPCG(seed, streams.Uint64()))
		w.goroutines.Go(func() { w.runErasures(index, random) })
	}
	if target.DeletesOldObjects {
		w.goroutines.Go(w.runDeletions)
	}
	return w
}

func (w *Workload) slowDown(duration time.Duration) time.Duration {
	return duration * time.Duration(w.target.Slowdown)
}

// sleep reports whether the load is still running after duration.
func (w *Workload) sleep(duration time.Duration) bool {
	return wait.Sleep(w.loadContext, duration) == nil
}

// retryUntil calls attempt with one gateway after another, and reports whether it
// returned true before the retries were stopped.
func (w *Workload) retryUntil(attempt func(*Client) bool) bool {
	for index := rand.N(len(w.Clients)); w.retryContext.Err() == nil; index++ {
		if attempt(w.Clients[index%len(w.Clients)]) {
			return true
		}
		time.Sleep(retryDelay)
	}
	return false
}

func (w *Workload) createUser(userID string, isVersioned bool) *user {
	created := &user{id: userID, isVersioned: isVersioned}
	created.addPrefixLocked()
	if w.retryUntil(func(c *Client) bool {
		return c.CreateBucket(userID).Status == history.OK && (!isVersioned || c.enableVersioning(userID).Status == history.OK)
	}) {
		w.users.addElement(created)
	}
	return created
}

func (w *Workload) runErasures(eraserIndex int, random *rand.Rand) {
	for sequence := 0; ; sequence++ {
		created := w.createUser(fmt.Sprintf("user-%d-%d", eraserIndex, sequence), random.IntN(3) == 0)
		if !w.sleep(time.Duration(random.Int64N(int64(w.slowDown(maxUserLifetime))))) {
			return
		}
		if random.IntN(5) == 0 {
			continue // Her key must survive the rotations of her neighbors.
		}
		created.isErasing.Store(true)
		w.retryUntil(func(c *Client) bool { return c.RequestErasure(created.id).Status == history.OK })
		w.goroutines.Go(func() { w.probeAfterReceipt(created) })
	}
}

// probeAfterReceipt reads through every gateway as soon as the receipt exists.
func (w *Workload) probeAfterReceipt(erased *user) {
	w.fetchReceipt(erased)
	for _, client := range w.Clients {
		w.goroutines.Go(func() {
			target := object{erased, erased.listPrefixes()[0], 0}
			client.Get(target.newRequest())
			client.List(target.newListingRequest())
			w.listFromFeed(client, target.newListingRequest())
		})
	}
}

func (w *Workload) fetchReceipt(erased *user) {
	w.retryUntil(func(c *Client) bool {
		reply := c.GetErasure(erased.id)
		return reply.Receipt != "" || reply.Status == history.NotFound
	})
}

// WaitForProgress returns once, among the requests that begin after the call, a
// creation and a write for each permanent user have succeeded, and each running
// gateway has completed a write.
func (w *Workload) WaitForProgress() {
	w.t.Helper()
	missing := map[string]bool{string(history.CreateUser): true}
	for _, permanent := range w.users.listElements()[:permanentUserCount] {
		missing[permanent.id] = true
	}
	for _, gateway := range w.target.Gateways {
		if gateway.IsRunning() {
			missing[gateway.Name] = true
		}
	}
	w.waitForOperations("requests succeed", missing, func(operation *history.Operation) {
		delete(missing, string(operation.Kind))
		if operation.Kind == history.Put {
			delete(missing, operation.User)
			delete(missing, operation.Gateway)
		}
	})
}

// WaitForNewReceipt returns once an erasure that is requested after the call has
// its receipt.
func (w *Workload) WaitForNewReceipt() {
	w.t.Helper()
	missing, isRequested := map[string]bool{"receipt": true}, map[string]bool{}
	w.waitForOperations("a receipt is issued", missing, func(operation *history.Operation) {
		if operation.Kind == history.RequestErasure {
			isRequested[operation.User] = true
		}
		if operation.Reply.Receipt != "" && isRequested[operation.User] {
			clear(missing)
		}
	})
}

// waitForOperations passes each successful operation that begins after the call to
// observe, until that has emptied missing.
func (w *Workload) waitForOperations(condition string, missing map[string]bool, observe func(*history.Operation)) {
	w.t.Helper()
	since, observedCount := w.Recorder.GetTime(), len(w.Recorder.ListOperations())
	harness.WaitUntil(w.t, condition, func() error {
		for _, operation := range w.Recorder.ListOperations()[observedCount:] {
			if observedCount++; operation.Start > since && operation.Reply.Status == history.OK {
				observe(operation)
			}
		}
		if len(missing) > 0 {
			return fmt.Errorf("no success since %s for %v", since, missing)
		}
		return nil
	})
}
