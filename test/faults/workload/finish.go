package workload

import (
	"bufio"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

const readBackConcurrency = 16

// StopLoad stops the load and waits for every receipt. Every fault must have ended.
func (w *Workload) StopLoad() {
	w.t.Helper()
	w.stopLoad()
	timeout := time.AfterFunc(harness.Timeout, w.stopRetries)
	w.goroutines.Wait()
	if !timeout.Stop() {
		w.t.Errorf("a creation or erasure was still unfinished %s after the last fault", harness.Timeout)
	}
}

// Finish returns the violations in the result of CompleteHistory.
func (w *Workload) Finish() []history.Violation {
	w.t.Helper()
	return history.Check(w.CompleteHistory(), w.target.VerifyReceipt)
}

// CompleteHistory calls StopLoad, reads everything back through gateways with empty caches,
// and returns the history.
func (w *Workload) CompleteHistory() []*history.Operation {
	w.t.Helper()
	if w.StopLoad(); w.retryContext.Err() == nil {
		w.target.RestartGateways()
		w.readBack()
	}
	operations := w.Recorder.ListOperations()
	for _, violation := range history.CheckChangedUsers(operations, w.changedUsers) {
		w.t.Error(violation)
	}
	counts := map[history.Status]int{}
	for _, operation := range operations {
		counts[operation.Reply.Status]++
	}
	w.t.Logf("checking %d operations of %d users: %v", len(operations), len(w.users.listElements()), counts)
	return operations
}

// readBack gives up once no prefix has been completed for harness.Timeout.
func (w *Workload) readBack() {
	timeout := time.AfterFunc(harness.Timeout, w.stopRetries)
	defer timeout.Stop()
	var failure atomic.Pointer[string]
	semaphore := make(chan struct{}, readBackConcurrency)
	for _, owner := range w.users.listElements() {
		for _, read := range owner.listPrefixes() {
			semaphore <- struct{}{}
			w.goroutines.Go(func() {
				defer func() { <-semaphore }()
				if owner.isErasing.Load() {
					w.fetchReceipt(owner)
				}
				if w.retryUntil(func(c *Client) bool { return readPrefix(c, owner, read) }) {
					timeout.Reset(harness.Timeout)
				} else {
					failure.CompareAndSwap(nil, new(owner.id+"/"+read.name))
				}
			})
		}
	}
	w.goroutines.Wait()
	if name := failure.Load(); name != nil {
		w.t.Errorf("an object or listing under %s stayed unreadable for %s", *name, harness.Timeout)
	}
}

// readPrefix reports whether every listing, object and version was read in full.
func readPrefix(c *Client, owner *user, read *prefix) bool {
	isComplete := true
	requireAnswer := func(reply history.Reply) {
		isComplete = isComplete && reply.IsAnswered() && (reply.Status != history.OK || reply.Error == "")
	}
	listing := object{owner, read, 0}.newListingRequest()
	requireAnswer(c.List(listing))
	for index := range objectsPerPrefix {
		requireAnswer(c.Get(object{owner, read, index}.newRequest()))
		requireAnswer(c.getTag(object{owner, read, index}.newRequest()))
	}
	if !owner.isVersioned {
		return isComplete
	}
	requireAnswer(c.listVersions(listing))
	for index, versionIDs := range read.versionIDs {
		request := object{owner, read, index}.newRequest()
		for _, request.VersionID = range versionIDs {
			requireAnswer(c.Get(request))
		}
	}
	return isComplete
}

func (w *Workload) saveHistoryIfFailed() {
	if !w.t.Failed() {
		return
	}
	file, err := os.CreateTemp("", "shredstore-test-history-*.jsonl")
	harness.RequireNoError(w.t, err)
	defer file.Close()
	writer := bufio.NewWriter(file)
	for _, operation := range w.Recorder.ListOperations() {
		fmt.Fprintln(writer, operation)
	}
	harness.RequireNoError(w.t, writer.Flush())
	startedAt := time.Now().Add(-w.Recorder.GetTime())
	w.t.Logf("the history of seed %d, which starts at %s, is in %s", w.seed, startedAt.Format(time.RFC3339Nano), file.Name())
}
