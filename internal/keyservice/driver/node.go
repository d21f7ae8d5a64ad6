package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

var (
	errNoQuorum = errors.New("no key service quorum is reachable to admit this node, so it waits and destroys nothing; " +
		"if every current data directory is lost, run 'shredstore key-service recover'")
	errAwaitingPeers = errors.New("the other key nodes have not all started")
	errRetired       = errors.New("another key node has replaced this one; empty its data directory to use it again")
	errStoreWasReset = errors.New("the seal store was reset with the quorum's approval")
)

// Node is the part of a key node that holds its seal store. Set its exported fields before use.
type Node struct {
	Environment
	Store   *seal.Store
	Cluster wire.ClusterID
	Self    wire.NamedAddress
	// Replaces is as in membership.Candidate.
	Replaces string
	// GenerateDirectoryName returns a name that no earlier replica had.
	GenerateDirectoryName func() string
	// CheckFirstStart returns nil unless the cluster may have been created before.
	CheckFirstStart func(context.Context) error
	// StepMember is erasure.Member.Step, unless a test plants a bug in it.
	StepMember func(member *erasure.Member, view *state.View, releasedSequence uint64) erasure.Report
	// GetSigningTime is as in erasure.Member.
	GetSigningTime func(*state.View) (time.Time, error)

	// offer is set while the node can bootstrap a Raft group.
	offer atomic.Pointer[membership.Offer]
}

// Run obtains a replica and calls runReplica with the record that names it, again and again
// until ctx ends. An error of class wire.ErrStale or wire.ErrCorrupt condemns the replica.
func (n *Node) Run(ctx context.Context, runReplica func(context.Context) error) {
	for isRunning := true; isRunning; isRunning = n.Wait(ctx, slowRetryDelay) {
		err := n.obtainReplica(ctx)
		for err == nil {
			if err = n.Record.Get().ClaimStore(n.Store); err == nil {
				err = n.replaceReplica(ctx, runReplica(ctx))
			}
		}
		n.ReportProblem(ctx, "run replica", err)
	}
}

// DescribeSelf answers a peer's probe. replica is nil unless one runs.
func (n *Node) DescribeSelf(replica *Replica) membership.PeerStatus {
	return membership.PeerStatus{
		Offer: n.offer.Load(), Bootstrap: n.Record.Get().Bootstrap, HasLeader: replica != nil && replica.Group.GetStatus().Leader != 0,
	}
}

// obtainReplica returns nil once the record names a replica that may run.
func (n *Node) obtainReplica(ctx context.Context) error {
	if n.Record.Get().IsRetired {
		return errRetired
	}
	if err := n.Record.Get().MarkCopiedStore(n.Store); err != nil {
		return err
	}
	if reason := n.Record.Get().CheckReplica(n.Store); reason != nil {
		return n.joinOrBootstrapGroup(ctx, reason)
	}
	return nil
}

// replaceReplica obtains a new replica if failure condemns the last one, and
// otherwise returns failure.
func (n *Node) replaceReplica(ctx context.Context, failure error) error {
	switch {
	case errors.Is(failure, wire.ErrStale):
		// Evidence of a rollback may not be found a second time, unlike corruption.
		err := n.Record.Update(func(record *membership.NodeRecord) { record.Defect = failure.Error() })
		n.ReportProblem(ctx, "record the defect", err)
	case !errors.Is(failure, wire.ErrCorrupt):
		return failure
	}
	return n.joinOrBootstrapGroup(ctx, failure)
}

// joinOrBootstrapGroup bootstraps a Raft group or joins the running one. reason is why the
// node has no replica. Any earlier replica's directory is kept.
func (n *Node) joinOrBootstrapGroup(ctx context.Context, reason error) error {
	n.Logger.Info("the key node needs a new replica", "reason", reason)
	directory, startedAt := n.GenerateDirectoryName(), n.GetMonotonicTime()
	for {
		err := n.attemptJoin(ctx, directory)
		if err == nil || errors.Is(err, errRetired) {
			n.offer.Store(nil)
			return err
		}
		delay := retryDelay
		if n.GetMonotonicTime()-startedAt > gracePeriod {
			n.ReportProblem(ctx, "obtain replica", fmt.Errorf("%w; %w", reason, err))
			delay = slowRetryDelay
		}
		if !n.Wait(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (n *Node) attemptJoin(ctx context.Context, directory string) error {
	if err := n.Store.Verify(); err != nil {
		return fmt.Errorf("restart the node on its seal store: %w", err)
	}
	candidate, err := membership.NewCandidate(n.Cluster, n.Self, n.Store, directory)
	if err != nil {
		return fmt.Errorf("prepare the seal store: %w", err)
	}
	candidate.Replaces, candidate.RecordedKey = n.Replaces, n.Record.Get().SigningKey
	statuses := n.Network.ProbePeers(ctx)
	hasLeader := slices.ContainsFunc(statuses, func(status membership.PeerStatus) bool { return status.HasLeader })
	offer := n.buildOffer(ctx, candidate, hasLeader)
	if n.offer.Store(offer); offer != nil {
		if bootstrap := n.Record.Get().DecideBootstrap(offer, statuses); bootstrap != nil {
			n.Logger.Info("bootstrapping the key service group", "incarnation", bootstrap.Incarnation)
			return n.Record.Update(func(record *membership.NodeRecord) { record.JoinBootstrap(bootstrap, n.Self.ID(), n.Store) })
		}
	}
	switch {
	case hasLeader:
		return n.joinGroup(ctx, candidate)
	case offer == nil:
		return errNoQuorum
	case offer.Objection != "":
		return fmt.Errorf("the cluster is not created again, because %s; mount the data directory and the seal store, "+
			"or run 'shredstore init' for a new cluster", offer.Objection)
	}
	return errAwaitingPeers
}

func (n *Node) buildOffer(ctx context.Context, candidate membership.Candidate, hasLeader bool) *membership.Offer {
	offer := n.Record.Get().NewOffer(candidate)
	switch {
	case offer == nil || offer.Origin != (membership.Origin{}):
	case hasLeader:
		offer.Objection = "a key service is running"
	default:
		if err := n.CheckFirstStart(ctx); err != nil {
			offer.Objection = err.Error()
		}
	}
	return offer
}

func (n *Node) joinGroup(ctx context.Context, candidate membership.Candidate) error {
	decision, err := n.Network.RequestJoin(ctx, candidate)
	if err != nil {
		return err
	}
	if decision.MustResetStore {
		return n.resetStore(ctx, decision)
	}
	n.Logger.Info("joining the key service group as a learner", "replica", decision.Replica.String())
	n.Network.AddPeers(decision.Peers)
	return n.Record.Update(func(record *membership.NodeRecord) { record.Admit(decision, candidate.Member.JoinID, n.Store) })
}

// resetStore returns why the attempt to join has ended.
func (n *Node) resetStore(ctx context.Context, decision membership.JoinDecision) error {
	n.Logger.Warn("destroying the seal store's keys, which the quorum does not need")
	signingKey := erasure.GetSigningKey(n.Store)
	hasCopy := n.Store.HasFormerCopy() || n.Store.WriteCount() <= decision.CopiedWriteCount
	if err := n.Store.Reset(); err != nil {
		return fmt.Errorf("reset the seal store: %w", err)
	}
	outcome := errStoreWasReset
	if decision.IsRetired && n.Record.Get().Replica != 0 {
		outcome = errors.Join(errRetired, n.Record.Update(func(record *membership.NodeRecord) { record.IsRetired = true }))
	}
	if !hasCopy { // A copy holds the signing key, so the store stays listed as abandoned.
		n.ReportProblem(ctx, "report the reset of the seal store", n.Network.ReportDestruction(ctx, signingKey))
	}
	return outcome
}
