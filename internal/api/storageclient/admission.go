package storageclient

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A request has a cost of 1, and 1 more for each costUnitBytes that it writes.
	costUnitBytes = 4 << 10
	// minAdmittedCost is what each queue of a partition admits however slow the partition is.
	// A partition that answers nothing gets one request at a time.
	minAdmittedCost = 64
	// No overload starts while the whole client has fewer than minContendedRequests pending,
	// because so few leave enough connections for the users of other partitions.
	minContendedRequests = 512
)

var errPartitionOverloaded = fmt.Errorf("the partition's queue is at its limit: %w", wire.ErrOverloaded)

// requestClass selects one of a partition's admission queues. The classes wait for
// different resources, so slow writes cause no refusal of a read.
type requestClass int

const (
	classWrite requestClass = iota
	classRead
	classScan
	classCount
)

func (r *route) newAdmissionQueues() (queues [classCount]*admission.Queue) {
	isContended := func() bool { return r.client.pacer.pendingCount.Load() >= minContendedRequests }
	for class := range queues {
		queues[class] = admission.NewQueue(admission.Config{
			MinLimit: minAdmittedCost, OutageLimit: 1, IsContended: isContended, GetRoundTripTime: r.getRoundTripTime,
		})
	}
	return queues
}

// admitRequest returns a ticket for a request of user that writes sizeBytes. A refusal also
// fails the requests that were queued before the overload was detected.
func (r *route) admitRequest(class requestClass, user wire.StorageID, sizeBytes int) (admission.Ticket, error) {
	userCost := r.client.userCosts[class].GetCounter(string(user[:]))
	ticket, isAdmitted := r.queues[class].TryAdmit(userCost, int32(1+sizeBytes/costUnitBytes))
	switch {
	case isAdmitted:
		return ticket, nil
	case class == classWrite:
		r.writes.failOverdueBatches()
		r.deletions.failOverdueBatches()
	case class == classRead:
		r.reads.failOverdueBatches()
	}
	return ticket, errPartitionOverloaded
}

// IsPartitionStalled reports whether a call to the partition of user has been unanswered for over admission.MaxQueueDelay.
func (c *Client) IsPartitionStalled(user wire.StorageID) bool {
	return c.getUserRoute(user).overdueCallCount.Load() > 0
}

// failOverdueBatches fails the batches that are still unsent after admission.MaxQueueDelay.
func (p *pipeline[Reply]) failOverdueBatches() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.queue) > 0 && time.Since(p.queue[0].createdAt) > admission.MaxQueueDelay {
		overdue := p.removeOldestBatch()
		overdue.err = errPartitionOverloaded
		overdue.finish()
		payloadPool.Put(overdue.payload)
	}
}

// getRoundTripTime implements admission.Config.GetRoundTripTime for the presumed leader.
func (r *route) getRoundTripTime() time.Duration {
	r.mutex.Lock()
	leader := r.leader
	r.mutex.Unlock()
	if leader == 0 || r.client.endpoint.Role() != wire.RoleGateway {
		return 0
	}
	health, now := r.client.endpoint.GetHealth(leader), time.Now()
	health.RequestProbes(now)
	return health.GetRoundTripTime(now)
}
