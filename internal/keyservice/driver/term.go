package driver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/pacing"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const membershipInterval = 100 * time.Millisecond

// Term is one period of leadership. It takes each erasure from its request to its receipt, and
// everything that holds the root belongs to it. It is safe for concurrent use.
type Term struct {
	*erasure.Leader
	Number uint64
	// Context ends with the leadership.
	Context  context.Context
	State    *state.State
	Services Services
	Members  *membership.Tracker
	Leases   *leases.Table
	// Unlocked is set before Services.Start.
	Unlocked *lookup.Unlocked
	// UnreachableUser is set to a user whose fence or hold has failed.
	UnreachableUser atomic.Pointer[wire.StorageID]

	replica     *Replica
	leaderLease *leases.LeaderLease
	// renewalIndex is the applied index at the last renewal of leaderLease.
	renewalIndex atomic.Uint64
	isServing    atomic.Bool
	history      historyVerification
	// users counts the tasks and calls that may use Unlocked.
	users     useCount
	schedule  EpochSchedule
	creations creationQueue
	backlog   pacing.RemovalBacklog
	merger    erasureMerger

	// retriedHoldPosition is the maxPosition of the last confirmHolds.
	retriedHoldPosition uint64
	// holdRestriction is nil until a reply has needed one.
	holdRestriction atomic.Pointer[holdRestriction]

	storeCopies   copyTable
	gatewayClocks clustertime.Table
}

func (r *Replica) newTerm(ctx context.Context, number uint64) *Term {
	t := &Term{
		Number: number, Context: ctx, State: r.Group.GetState(), replica: r,
		Members: membership.NewTracker(r), Leases: leases.NewTable(r), leaderLease: leases.NewLeaderLease(r),
	}
	t.Members.InheritsStoreShortage = r.lacksStoredShares.Load()
	t.Leader = erasure.NewLeader(erasure.LeaderConfig{
		State: t.State, Clock: r, PartitionCount: r.PartitionCount, RoundInterval: r.RoundInterval,
		IsReachable: func(member *state.Member) bool { return t.Members.GetHealth(member).IsReachable },
	})
	t.Services, t.schedule = r.PrepareTerm(t)
	return t
}

func (t *Term) run() {
	t.lead()
	if t.Unlocked != nil {
		// A slow call must not keep the root in memory.
		t.Unlocked.WipeTreeKeys()
	}
	t.users.closeAndWait(t.replica)
	if t.Unlocked != nil {
		t.Unlocked.Destroy()
		t.Services.Finish()
	}
}

// lead returns once the term has ended.
func (t *Term) lead() {
	if !t.RetryUntilDone("start incarnation", t.startIncarnation) || !t.RetryUntilDone("raise cluster version", t.raiseVersion) {
		return
	}
	t.Go(t.maintainMembership)
	t.queryVerifiedMarks()
	if !t.RetryUntilDone("open root", t.openRoot) || !t.waitForVerifiedMarks() || !t.Services.Start() {
		return
	}
	if !t.WaitForMinVersion() {
		return
	}
	t.replica.Logger.Info("leading the key service", "term", t.Number, "epoch", t.State.View().Epoch)
	t.Go(t.runSequencer)
	t.Go(t.runErasures)
	t.Go(t.runSchedules)
	t.Go(t.runHoldRetries)
	_ = waitForClose(t.Context, t.replica, nil) // Only the end of the term ends the wait.
}

// Go runs task, which must return once t.Context ends. The keys last until then.
func (t *Term) Go(task func()) { t.users.startTask(t.replica, task) }

// SetServing sets whether the term answers the calls that need the root.
func (t *Term) SetServing(isServing bool) {
	if t.isServing.Swap(isServing) != isServing {
		t.replica.termChanged.Broadcast()
	}
}

// IsServing returns the last argument of SetServing.
func (t *Term) IsServing() bool { return t.isServing.Load() }

// IsCurrent reports whether the replica has applied no entry or snapshot of a later term.
func (t *Term) IsCurrent() bool {
	observed := t.replica.leadership.Load()
	return t.Context.Err() == nil && observed.isLeader && observed.term == t.Number
}

// RetryUntilDone returns false if the term ends before attempt succeeds.
func (t *Term) RetryUntilDone(activity string, attempt func() error) bool {
	for {
		err := attempt()
		t.reportProblem(activity, err)
		if err == nil || !t.replica.Wait(t.Context, slowRetryDelay) {
			return err == nil
		}
	}
}

func (t *Term) reportProblem(activity string, err error) {
	t.replica.ReportProblem(t.Context, activity, err)
}

// proposal has its result once done is closed.
type proposal struct {
	done   chan struct{}
	result state.Result
}

func newProposal() *proposal { return &proposal{done: make(chan struct{})} }

func (p *proposal) recordResult(result state.Result) {
	p.result = result
	close(p.done)
}

func (t *Term) startProposal(command state.Command) *proposal {
	started := newProposal()
	t.replica.Group.Propose(t.Number, command, started.recordResult)
	return started
}

// Propose returns the value of command once it is applied, or its rejection. It waits
// while the group is overloaded.
func (t *Term) Propose(ctx context.Context, command state.Command) (any, error) {
	for {
		started := t.startProposal(command)
		if err := waitForClose(ctx, t.replica, started.done); err != nil {
			return nil, err
		}
		if !errors.Is(started.result.Rejection, wire.ErrOverloaded) || !t.replica.Wait(ctx, retryDelay) {
			return started.result.Value, started.result.Rejection
		}
	}
}

func (t *Term) startIncarnation() error {
	bootstrap := t.replica.Record.Get().Bootstrap
	if bootstrap == nil || t.State.View().Incarnation >= bootstrap.Incarnation {
		return nil
	}
	command, err := bootstrap.BuildFirstCommand(t.State, t.replica.GetWallTime())
	if err == nil {
		_, err = t.Propose(t.Context, command)
	}
	return err
}

func (t *Term) raiseVersion() (err error) {
	if version := t.replica.GetClusterVersion(); version > max(t.State.View().Version, wire.ClusterVersion1) {
		_, err = t.Propose(t.Context, &state.RaiseVersion{Version: version})
	}
	return err
}

// WaitForMinVersion returns false if the term ends before the state has reached wire.MinClusterVersion.
// The state is below it only from a restart or a recovery of an older release's data until the controller has
// raised it. Apart from the key archive's writer, nothing that proposes runs until then, so none of it checks older versions.
func (t *Term) WaitForMinVersion() bool {
	for !t.hasMinVersion() && t.Context.Err() == nil {
		t.replica.ControlChanged.WaitUntil(t.Context, t.replica, NoTimeout, t.hasMinVersion)
	}
	return t.Context.Err() == nil
}

func (t *Term) hasMinVersion() bool { return t.State.View().Version >= wire.MinClusterVersion }

// GetGroupStatus returns what decisions about members need beyond the state.
func (t *Term) GetGroupStatus() membership.GroupStatus {
	group := t.replica.Group
	return membership.GroupStatus{Voters: group.GetStatus().Voters, ControllerVoters: group.ListControllerVoters(), IsRootOpen: t.meetsRequirement(WithRoot)}
}

// maintainMembership moves the Raft membership to the members in the state, and
// follows the cluster version.
func (t *Term) maintainMembership() {
	for isLeading := true; isLeading; isLeading = t.replica.Wait(t.Context, membershipInterval) {
		status := t.replica.Group.GetStatus()
		t.replica.Group.SetTarget(membership.PlanMembership(t.State.View(), status.Voters, status.Lagging))
		t.reportProblem("raise cluster version", t.raiseVersion())
	}
}
