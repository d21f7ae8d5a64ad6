package workload

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

const probeBytes = 100

// putProbe repeats a write to owner until it is acknowledged.
func (w *Workload) putProbe(owner *user, sizeBytes int) {
	w.retryUntil(func(c *Client) bool {
		return owner.writeObject(0, func(target object) history.Reply {
			return c.Put(target.newRequest(), Content{Seed: w.probeCount.Add(1), Size: sizeBytes})
		}).Status == history.OK
	})
}

func (w *Workload) createProbeUser() *user {
	return w.createUser(fmt.Sprint("probe-", w.probeCount.Add(1)), false)
}

// runProbes runs probes concurrently, and ends the test unless they return within harness.Timeout.
func (w *Workload) runProbes(condition string, probes ...func()) {
	w.t.Helper()
	var finishedCount atomic.Int64
	for _, probe := range probes {
		w.goroutines.Go(func() {
			probe()
			finishedCount.Add(1)
		})
	}
	harness.WaitUntil(w.t, condition, func() error {
		if finishedCount.Load() < int64(len(probes)) {
			return errors.New("a probe has not succeeded")
		}
		return nil
	})
}

// ProbeWrites returns once a user has been created, and an object of sizeBytes has been written for each
// permanent user. Unlike WaitForProgress, it does not wait for a slow load to send those requests.
func (w *Workload) ProbeWrites(sizeBytes int) {
	w.t.Helper()
	probes := []func(){func() { w.createProbeUser() }}
	for _, permanent := range w.users.listElements()[:permanentUserCount] {
		probes = append(probes, func() { w.putProbe(permanent, sizeBytes) })
	}
	w.runProbes("writes succeed", probes...)
}

// ProbeErasure creates a user with an object, which every gateway reads. It then calls beforeErasure
// on the caller's goroutine, erases her, and reads through every gateway once she has her receipt.
func (w *Workload) ProbeErasure(beforeErasure func()) {
	w.t.Helper()
	var erased *user
	w.runProbes("a new user has an object", func() {
		erased = w.createProbeUser()
		w.putProbe(erased, probeBytes)
		for _, client := range w.Clients {
			client.Get(object{erased, erased.listPrefixes()[0], 0}.newRequest())
		}
	})
	beforeErasure()
	erased.isErasing.Store(true)
	w.runProbes("an erasure gets its receipt", func() {
		w.retryUntil(func(c *Client) bool { return c.RequestErasure(erased.id).Status == history.OK })
		w.probeAfterReceipt(erased)
		time.Sleep(time.Millisecond) // The reads begin before the caller ends a fault.
	})
}
