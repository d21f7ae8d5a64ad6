package admission

import "time"

// waiter is a request that waits for the window of a Queue, whose mutex protects it.
type waiter struct {
	// list is nil once done is closed.
	list *waitList
	// ticket.admittedAt is the time of arrival until then.
	ticket Ticket
	// isCounted means that the owner's counter already includes the ticket.
	isCounted bool
	err       error
	done      chan struct{}
}

// waitList holds waiters in the order of their arrival.
type waitList struct {
	// waiters may include finished ones, which cost excludes.
	waiters []*waiter
	cost    int64
	// maxCost is zero without an overload.
	maxCost int64
}

func (l *waitList) addWaiter(ticket Ticket, isCounted bool) *waiter {
	added := &waiter{list: l, ticket: ticket, isCounted: isCounted, done: make(chan struct{})}
	if isCounted {
		ticket.addOwnerCost(ticket.cost)
	}
	l.waiters, l.cost = append(l.waiters, added), l.cost+int64(ticket.cost)
	return added
}

// getOldest requires that l.cost is positive.
func (l *waitList) getOldest() *waiter { return l.waiters[0] }

func (l *waitList) getLongestWait(now time.Duration) time.Duration {
	if l.cost == 0 {
		return 0
	}
	return now - l.getOldest().ticket.admittedAt
}

// finish admits w if err is nil, and refuses it otherwise. It does nothing if w has finished.
func (w *waiter) finish(err error) {
	list := w.list
	if list == nil {
		return
	}
	w.list, w.err, list.cost = nil, err, list.cost-int64(w.ticket.cost)
	for len(list.waiters) > 0 && list.waiters[0].list == nil {
		list.waiters[0], list.waiters = nil, list.waiters[1:]
	}
	if w.isCounted {
		w.ticket.addOwnerCost(-w.ticket.cost)
	}
	if err == nil {
		w.ticket.addOwnerCost(w.ticket.cost)
	} else {
		w.ticket = Ticket{}
	}
	close(w.done)
}
