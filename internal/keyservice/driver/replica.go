package driver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// termTimeout is how long a call waits for a new leader to open the root.
const termTimeout = 500 * time.Millisecond

// ErrNotServing means that the replica leads, but its term is not ready for the call.
var ErrNotServing = fmt.Errorf("the leader is not serving yet: %w", wire.ErrUnavailable)

// Replica runs the leader's side of one Raft replica. Set its exported fields before use.
type Replica struct {
	Environment
	Group Group
	// ControlChanged is broadcast after the state's Control has changed, and
	// RequestsChanged after its erasure requests, revocation feed or access keys have.
	ControlChanged, RequestsChanged *Signal
	// PartitionCount and RoundInterval are as in erasure.LeaderConfig.
	PartitionCount int
	RoundInterval  time.Duration
	// GetClusterVersion returns the version that the state must reach.
	GetClusterVersion func() wire.ClusterVersion
	// PrepareTerm is called before a term starts.
	PrepareTerm func(*Term) (Services, EpochSchedule)
	// IsHistoryVerified means that this replica is not on an old disk: since its start, it has
	// led or followed a term whose Term.CheckHistory passed.
	IsHistoryVerified atomic.Bool
	// lacksStoredShares is the last ReportReply.LacksStoredShares.
	lacksStoredShares atomic.Bool

	leadership        atomic.Pointer[leadership]
	leadershipChanged Signal
	current           atomic.Pointer[Term]
	// termChanged also fires when the current term starts to serve.
	termChanged Signal
	unlockMutex sync.Mutex
}

type leadership struct {
	term     uint64
	isLeader bool
}

// ObserveLeadership must be called with isLeader once the replica is elected and has
// applied every entry of earlier terms, and without before it applies one of a later term.
func (r *Replica) ObserveLeadership(term uint64, isLeader bool) {
	r.leadership.Store(&leadership{term: term, isLeader: isLeader})
	r.leadershipChanged.Broadcast()
}

// GetTerm returns the current term, or nil if the replica does not lead.
func (r *Replica) GetTerm() *Term { return r.current.Load() }

// FollowLeadership runs a term for each period in which the replica leads. It returns
// once ctx has ended and every term has wiped its keys.
func (r *Replica) FollowLeadership(ctx context.Context) error {
	var terms useCount
	for ctx.Err() == nil {
		observed := r.leadership.Load()
		termContext, endTerm := context.WithCancel(ctx)
		if observed != nil && observed.isLeader {
			t := r.newTerm(termContext, observed.term)
			r.current.Store(t)
			r.termChanged.Broadcast()
			terms.startTask(r, t.run)
		}
		for ctx.Err() == nil && r.leadership.Load() == observed {
			r.leadershipChanged.WaitUntil(ctx, r, NoTimeout, func() bool { return r.leadership.Load() != observed })
		}
		r.current.Store(nil)
		endTerm()
	}
	terms.closeAndWait(r)
	return nil
}

// Requirement is what the handler of a call needs from the term.
type Requirement uint8

const (
	// WithoutRoot confirms the leadership with a majority.
	WithoutRoot Requirement = iota
	// WithRootAtAnyVersion also waits until the term serves. It is for the calls that a recovered
	// controller makes before it raises the cluster version.
	WithRootAtAnyVersion
	// WithRoot also needs wire.MinClusterVersion.
	WithRoot
	// WithRootUnderLease is WithRoot, but a valid leader lease replaces the confirmation.
	WithRootUnderLease
)

// Serve runs handle with a term that meets requirement, and a context that also ends with
// that term. Every call to the leader passes through it. The caller may send the reply
// that handle built only if Serve returns nil.
func (r *Replica) Serve(ctx context.Context, requirement Requirement, handle func(context.Context, *Term) error) error {
	t, err := r.acquireTerm(ctx, requirement)
	if err != nil {
		return err
	}
	defer t.users.release()
	callContext, cancel := context.WithCancel(t.Context)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	err = handle(callContext, t)
	if !t.IsCurrent() {
		// A snapshot may have replaced the state while handle read it.
		return fmt.Errorf("term %d ended: %w", t.Number, wire.ErrUnavailable)
	}
	return err
}

// acquireTerm makes a follower too check that its leader is alive.
func (r *Replica) acquireTerm(ctx context.Context, requirement Requirement) (*Term, error) {
	t := r.current.Load()
	if requirement == WithRootUnderLease && t != nil && t.useLeaderLease() && t.meetsRequirement(requirement) && t.users.acquire() {
		return t, nil
	}
	if err := r.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	isUsable := func() bool {
		t = r.current.Load()
		return t != nil && t.meetsRequirement(requirement)
	}
	if (!isUsable() && !r.termChanged.WaitUntil(ctx, r, termTimeout, isUsable)) || !t.users.acquire() {
		return nil, ErrNotServing
	}
	return t, nil
}

func (t *Term) meetsRequirement(requirement Requirement) bool {
	if requirement == WithoutRoot {
		return t.State.View().Incarnation == t.replica.Record.Get().Incarnation
	}
	return t.IsServing() && (requirement == WithRootAtAnyVersion || t.hasMinVersion())
}
