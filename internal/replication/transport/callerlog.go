package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// CallerRetention exceeds the time between two attempts of a LeaderClient that searches for the leader.
const CallerRetention = 6 * time.Second

type groupCaller struct {
	group wire.GroupID
	node  wire.NodeID
}

// CallerLog holds the nodes that have recently asked this one for a group's leader. A caller
// that only followers see cannot reach the leader. The zero value is ready to use.
type CallerLog struct {
	mutex    sync.Mutex
	calledAt map[groupCaller]time.Time
}

// RecordCall records a call of node for the leader of group.
func (l *CallerLog) RecordCall(group wire.GroupID, node wire.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.calledAt == nil {
		l.calledAt = map[groupCaller]time.Time{}
	}
	l.calledAt[groupCaller{group, node}] = time.Now()
}

// ListCallers returns the sorted callers of group within CallerRetention.
func (l *CallerLog) ListCallers(group wire.GroupID) (callers []wire.NodeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.calledAt, func(_ groupCaller, calledAt time.Time) bool { return time.Since(calledAt) > CallerRetention })
	for caller := range l.calledAt {
		if caller.group == group {
			callers = append(callers, caller.node)
		}
	}
	slices.Sort(callers)
	return callers
}
