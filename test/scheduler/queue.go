// Package scheduler shares one machine among concurrent tests. A test reserves the cores
// that costs.txt lists for it, and the longest waiting test starts first.
package scheduler

import (
	"cmp"
	"slices"
	"strings"
	"sync"
)

// Request asks for a share of the machine.
type Request struct {
	// Name is a package's directory, followed by a colon and the test's name unless it is for the whole package.
	Name string
	// ProcessID identifies the requesting test binary.
	ProcessID int
	Cost
}

// getTopLevelName returns Name without the names of subtests.
func (r Request) getTopLevelName() string {
	directory, testName, _ := strings.Cut(r.Name, ":")
	testName, _, _ = strings.Cut(testName, "/")
	return directory + ":" + testName
}

type reservation struct {
	Request
	granted chan struct{}
}

// Queue grants requests while the sum of their cores fits its capacity.
type Queue struct {
	capacityCores float64

	mutex            sync.Mutex
	waiting, running []*reservation
}

// NewQueue returns a queue for capacityCores. A larger request runs alone.
func NewQueue(capacityCores float64) *Queue { return &Queue{capacityCores: capacityCores} }

// Submit returns a channel that is closed once request may run. release ends or withdraws the request.
func (q *Queue) Submit(request Request) (granted <-chan struct{}, release func()) {
	added := &reservation{Request: request, granted: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, added)
	q.grantRequests()
	return added.granted, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		isReleased := func(other *reservation) bool { return other == added }
		q.waiting, q.running = slices.DeleteFunc(q.waiting, isReleased), slices.DeleteFunc(q.running, isReleased)
		q.grantRequests()
	}
}

// grantRequests stops at the first request that does not fit, so that smaller ones cannot starve it.
func (q *Queue) grantRequests() {
	for len(q.waiting) > 0 {
		next := q.selectNextRequest()
		usedCores := 0.0
		for _, running := range q.running {
			usedCores += running.Cores
		}
		if len(q.running) > 0 && usedCores+next.Cores > q.capacityCores {
			return
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(other *reservation) bool { return other == next })
		q.running = append(q.running, next)
		close(next.granted)
	}
}

// selectNextRequest prefers a process whose requests all come from one top-level test, and then the longest request.
// Package testing starts no parallel test before the serial tests have ended, so a serial test delays its whole package.
func (q *Queue) selectNextRequest() *reservation {
	firstTestNames, testCounts := map[int]string{}, map[int]int{}
	for _, other := range slices.Concat(q.waiting, q.running) {
		if name := other.getTopLevelName(); testCounts[other.ProcessID] == 0 {
			firstTestNames[other.ProcessID], testCounts[other.ProcessID] = name, 1
		} else if name != firstTestNames[other.ProcessID] {
			testCounts[other.ProcessID] = 2
		}
	}
	return slices.MinFunc(q.waiting, func(left, right *reservation) int {
		return cmp.Or(cmp.Compare(testCounts[left.ProcessID], testCounts[right.ProcessID]), cmp.Compare(right.Seconds, left.Seconds))
	})
}
