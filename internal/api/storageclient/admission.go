package storageclient

import (
	"context"
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// A request has a cost of 1, and 1 more for each costUnitBytes that it writes.
	costUnitBytes = 4 << 10
	// No queue limits its partition while the whole client has at most maxUncontendedRequests pending,
	// because so few leave enough connections for the users of other partitions.
	maxUncontendedRequests = 512
)

// requestClass selects one of a partition's admission queues. The classes wait for
// different resources, so slow writes cause no refusal of a read.
type requestClass int

const (
	classWrite requestClass = iota
	classRead
	classScan
	// classFeed keeps the large pages of change feeds from causing refusals of listings.
	classFeed
	classCount
)

func (r *route) newAdmissionQueues() (queues [classCount]*admission.Queue) {
	isContended := func() bool { return r.client.pacer.pendingCount.Load() > maxUncontendedRequests }
	for class := range queues {
		isStallShared := func() bool { return r.client.areAllQueuesStalled(requestClass(class)) }
		queues[class] = admission.NewQueue(admission.Config{
			Group: &r.client.queueGroups[class], IsContended: isContended, IsStallShared: isStallShared, GetRoundTripTime: r.getRoundTripTime,
		})
	}
	return queues
}

// admitRequest returns a ticket for a request of user that writes sizeBytes, which may take a wait. It ends the stage Gateway of record.
// A refusal also fails the requests that were queued before the overload was detected.
func (r *route) admitRequest(ctx context.Context, class requestClass, user wire.StorageID, sizeBytes int, record *stages.Record) (admission.Ticket, error) {
	record.EndStage(stages.Gateway)
	userCost := r.client.userCosts[class].GetCounter(string(user[:]))
	ticket, err := r.queues[class].Admit(ctx, userCost, int32(1+sizeBytes/costUnitBytes))
	if err != nil {
		r.recordFailedWait(record, err)
	}
	switch {
	case !errors.Is(err, admission.ErrRefused):
	case class == classWrite:
		r.writes.failOverdueBatches()
		r.deletions.failOverdueBatches()
	case class == classRead:
		r.reads.failOverdueBatches()
	}
	return ticket, err
}

// areAllQueuesStalled implements admission.Config.IsStallShared. An idle queue counts as one that has not stalled.
func (c *Client) areAllQueuesStalled(class requestClass) bool {
	areStalled := true
	c.routes.Range(func(_, r any) bool {
		areStalled = r.(*route).queues[class].IsStalled()
		return areStalled
	})
	return areStalled
}

// failOverdueBatches fails the batches that are still unsent after admission.MaxAllowedWait.
func (p *pipeline[Reply]) failOverdueBatches() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.queue) > 0 && time.Since(p.queue[0].createdAt) > admission.MaxAllowedWait {
		overdue := p.removeOldestBatch()
		overdue.err = admission.ErrRefused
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

// admittedCall is the admission of a commit or a read that has started.
type admittedCall struct {
	// client is nil unless the call has started and has not ended.
	client *Client
	ticket admission.Ticket
}

// IsStarted reports whether the call awaits its finishing method or Abandon.
func (a *admittedCall) IsStarted() bool { return a.client != nil }

// Abandon ends a started call, whose outcome stays unknown. It does nothing otherwise.
func (a *admittedCall) Abandon() { a.end(wire.ErrUnavailable) }

func (a *admittedCall) begin(c *Client) {
	a.client = c
	c.pacer.pendingCount.Add(1)
}

func (a *admittedCall) end(err error) {
	if a.client != nil {
		a.ticket.Release(err)
		a.client.pacer.pendingCount.Add(-1)
		a.client = nil
	}
}
