package keyservice

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

// termSlot holds the term of a replica that leads.
type termSlot struct {
	current atomic.Pointer[term]
	// changed also fires when the current term starts to serve.
	changed     signal
	unlockMutex sync.Mutex
}

// term is one period of leadership. Everything that holds the root belongs to it.
type term struct {
	*replica
	number uint64
	// ctx ends with the leadership.
	ctx      context.Context
	state    *state.State
	logic    *driver.Term
	handlers useGuard
	// unlocked is set before isServing.
	unlocked  *lookup.Unlocked
	isServing atomic.Bool

	creations creationQueue
	backlog   removalBacklog
	pacer     *pacing.RemovalPacer
	archiver  archiver
	// receiptSlots holds one element for each call that is building receipts.
	receiptSlots chan struct{}

	adminKeyApprovals approvalTable
}

// followLeadership runs a term for each period in which the replica leads.
func (r *replica) followLeadership(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		changed, leadership := r.machine.leadershipChanged.subscribe(), r.machine.leadership.Load()
		termContext, endTerm := context.WithCancel(ctx)
		if leadership != nil && leadership.IsLeader {
			t := r.newTerm(termContext, leadership.Term)
			r.terms.current.Store(t)
			r.terms.changed.broadcast()
			running.Go(t.run)
		}
		for waitForEvent(ctx, time.Hour, changed) {
			if changed = r.machine.leadershipChanged.subscribe(); r.machine.leadership.Load() != leadership {
				break
			}
		}
		r.terms.current.Store(nil)
		endTerm()
	}
	return nil
}

func (r *replica) newTerm(ctx context.Context, number uint64) *term {
	t := &term{replica: r, number: number, ctx: ctx, state: r.machine.state.Load(), receiptSlots: newReceiptSlots()}
	t.logic = driver.NewTerm(erasure.LeaderConfig{
		State: t.state, Clock: systemClock{}, PartitionCount: r.Settings.PartitionCount, RoundInterval: r.RoundInterval,
	})
	t.pacer = pacing.NewRemovalPacer(systemClock{})
	t.creations.requests = make(chan *creationRequest, maxQueuedCreationCount)
	t.archiver.initialize(t)
	return t
}

func (t *term) run() {
	var loops sync.WaitGroup
	defer func() {
		loops.Wait()
		t.handlers.closeAndWait()
		if t.unlocked != nil {
			t.unlocked.Destroy()
			keymem.Collect() // A cut-off node sees no seal round that would do so.
		}
	}()
	if !t.retryUntilDone("start incarnation", t.startIncarnation) || !t.retryUntilDone("raise cluster version", t.raiseVersion) {
		return
	}
	loops.Go(t.maintainMembership)
	if !t.openRoot() {
		return
	}
	defer t.unlocked.WipeTreeKeys()
	if !t.retryUntilDone("store initial access key", t.storeInitialAccessKey) {
		return
	}
	loops.Go(t.archiver.run)
	if !t.archiver.startServing() {
		return
	}
	t.Logger.Info("leading the key service", "term", t.number, "epoch", t.state.View().Epoch)
	loops.Go(t.maintainAuthority)
	loops.Go(t.runSequencer)
	loops.Go(t.runErasures)
	loops.Go(t.runSchedules)
	loops.Go(t.runHoldRetries)
	loops.Go(func() { t.retryUntilDone("scan fences", t.scanFences) })
	<-t.ctx.Done()
}

// retryUntilDone returns false if the term ends before attempt succeeds.
func (t *term) retryUntilDone(activity string, attempt func() error) bool {
	for {
		err := attempt()
		t.reportProblem(t.ctx, activity, err)
		if err == nil || !waitForEvent(t.ctx, reopenDelay, nil) {
			return err == nil
		}
	}
}

func (t *term) startIncarnation() error {
	bootstrap := t.record.get().Bootstrap
	if bootstrap == nil || t.state.View().Incarnation >= bootstrap.Incarnation {
		return nil
	}
	command, err := bootstrap.BuildFirstCommand(t.state)
	if err == nil {
		_, err = t.propose(t.ctx, command)
	}
	return err
}

func (t *term) storeInitialAccessKey() error {
	if t.state.View().AccessKeyVersion != 0 {
		return nil
	}
	return t.storeAccessKey(t.ctx, t.InitialAccessKey)
}

// propose returns the value of command once it is applied, or its rejection. It
// waits while the group is overloaded.
func (t *term) propose(ctx context.Context, command state.Command) (any, error) {
	results := make(chan state.Result, 1)
	proposal := multiraft.Proposal{Data: state.Encode(command), Term: t.number, Done: func(result any, err error) {
		if err != nil {
			result = state.Result{Rejection: err}
		}
		results <- result.(state.Result)
	}}
	for {
		t.group.Propose(proposal)
		select {
		case <-ctx.Done():
			return nil, newCanceledError(ctx)
		case result := <-results:
			if !errors.Is(result.Rejection, wire.ErrOverloaded) || !waitForEvent(ctx, retryDelay, nil) {
				return result.Value, result.Rejection
			}
		}
	}
}

func (t *term) getGroupStatus() membership.GroupStatus {
	return membership.GroupStatus{
		Voters:           t.group.GetStatus().Membership.Voters,
		ControllerVoters: t.controllerGroup.GetStatus().Membership.Voters,
		IsRootOpen:       t.isServing.Load(),
	}
}

// maintainMembership moves the Raft membership to the members in the state, and
// follows the cluster version.
func (t *term) maintainMembership() {
	const interval = 100 * time.Millisecond
	for isLeading := true; isLeading; isLeading = waitForEvent(t.ctx, interval, nil) {
		status := t.group.GetStatus()
		t.group.SetTarget(membership.PlanMembership(t.state.View(), status.Membership.Voters, status.Lagging))
		t.reportProblem(t.ctx, "raise cluster version", t.raiseVersion())
	}
}
