package keyservice

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	joinTimeout = 3 * time.Second
	// admissionGracePeriod is how long a node waits before it logs why. Peers that
	// start together need that time.
	admissionGracePeriod = time.Second
)

var (
	errNoQuorum = errors.New("no key service quorum is reachable to admit this node, so it waits and destroys nothing; " +
		"if every current data directory is lost, run 'shredstore key-service recover'")
	errAwaitingPeers = errors.New("the other key nodes have not all started")
	errRetired       = errors.New("another key node has replaced this one; empty its data directory to use it again")
	errStoreWasReset = errors.New("the seal store was reset with the quorum's approval")
)

// obtainReplica returns nil once the record names a replica that may run.
func (n *node) obtainReplica(ctx context.Context) error {
	if n.record.get().IsRetired {
		return errRetired
	}
	if reason := n.record.get().CheckReplica(n.SealStore); reason != nil {
		return n.seekAdmission(ctx, reason)
	}
	return nil
}

// replaceReplica obtains a new replica if failure condemns the last one, and
// otherwise returns failure.
func (n *node) replaceReplica(ctx context.Context, failure error) error {
	switch {
	case errors.Is(failure, wire.ErrStale):
		// Evidence of a rollback may not be found a second time, unlike corruption.
		err := n.record.update(func(record *membership.NodeRecord) { record.Defect = failure.Error() })
		n.reportProblem(ctx, "record the defect", err)
	case !errors.Is(failure, wire.ErrCorrupt):
		return failure
	}
	return n.seekAdmission(ctx, failure)
}

// seekAdmission bootstraps a Raft group or joins the running one. reason is why the
// node has no replica. Any earlier replica's directory is kept.
func (n *node) seekAdmission(ctx context.Context, reason error) error {
	n.Logger.Info("the key node needs a new replica", "reason", reason)
	directory, startedAt := generateDirectoryName(), time.Now()
	for {
		err := n.attemptAdmission(ctx, directory)
		if err == nil || errors.Is(err, errRetired) {
			n.offer.Store(nil)
			return err
		}
		delay := retryDelay
		if time.Since(startedAt) > admissionGracePeriod {
			n.reportProblem(ctx, "obtain replica", fmt.Errorf("%w; %w", reason, err))
			delay = reopenDelay
		}
		if !waitForEvent(ctx, delay, nil) {
			return ctx.Err()
		}
	}
}

func (n *node) attemptAdmission(ctx context.Context, directory string) error {
	self := wire.NamedAddress{Name: n.Name, Address: n.Address}
	if err := n.SealStore.Verify(); err != nil {
		return fmt.Errorf("restart the node on its seal store: %w", err)
	}
	candidate, err := membership.NewCandidate(n.Settings.ClusterID, self, n.SealStore, directory)
	if err != nil {
		return fmt.Errorf("prepare the seal store: %w", err)
	}
	candidate.Replaces, candidate.RecordedKey = n.Replaces, n.record.get().SigningKey
	statuses := slices.Collect(maps.Values(n.probePeers(ctx, func(wire.NodeID) *membership.Witness { return nil })))
	hasLeader := slices.ContainsFunc(statuses, func(status membership.PeerStatus) bool { return status.HasLeader })
	offer := n.record.get().NewOffer(candidate)
	if offer != nil && offer.Origin == (membership.Origin{}) {
		offer.Objection = "a key service is running"
		if !hasLeader {
			offer.Objection = formatError(n.checkFirstStart(ctx))
		}
	}
	n.offer.Store(offer)
	if offer != nil {
		if bootstrap := n.record.get().DecideBootstrap(offer, statuses); bootstrap != nil {
			n.Logger.Info("bootstrapping the key service group", "incarnation", bootstrap.Incarnation)
			return n.record.update(func(record *membership.NodeRecord) { record.JoinBootstrap(bootstrap, self.ID(), n.SealStore) })
		}
	}
	switch {
	case hasLeader:
		return n.joinGroup(ctx, candidate)
	case offer != nil && offer.Objection != "":
		return fmt.Errorf("the cluster is not created again, because %s; mount the data directory and the seal store, "+
			"or run 'shredstore init' for a new cluster", offer.Objection)
	case offer != nil:
		return errAwaitingPeers
	}
	return errNoQuorum
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (n *node) joinGroup(ctx context.Context, candidate membership.Candidate) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	method := methodJoin
	if candidate.StoreIncarnation == 0 {
		method = methodJoinWithUnusedStore
	}
	admission, err := transport.CallJSON[membership.Admission](ctx, n.leader, transport.LaneControl, method, candidate)
	if err != nil {
		return err
	}
	if admission.MustResetStore {
		return n.resetStore(ctx, admission.IsRetired && n.record.get().Replica != 0)
	}
	n.Logger.Info("joining the key service group as a learner", "replica", admission.Replica.String())
	n.addPeers(admission.Peers)
	return n.record.update(func(record *membership.NodeRecord) { record.Admit(admission, candidate.Member.JoinID, n.SealStore) })
}

// resetStore returns why the attempt to join has ended.
func (n *node) resetStore(ctx context.Context, isRetired bool) error {
	n.Logger.Warn("destroying the seal store's keys, which the quorum does not need")
	signingKey := erasure.GetSigningKey(n.SealStore)
	if err := n.SealStore.Reset(); err != nil {
		return fmt.Errorf("reset the seal store: %w", err)
	}
	_, err := transport.CallJSON[struct{}](ctx, n.leader, transport.LaneControl, methodRecordDestruction, signingKey)
	n.reportProblem(ctx, "report the reset of the seal store", err)
	if !isRetired {
		return errStoreWasReset
	}
	return errors.Join(errRetired, n.record.update(func(record *membership.NodeRecord) { record.IsRetired = true }))
}

// removeOldReplicas deletes the directories of every replica but the current one.
func (n *node) removeOldReplicas() error {
	entries, err := os.ReadDir(n.DataDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), replicaDirectoryPrefix) && entry.Name() != n.record.get().Directory {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.DataDirectory, entry.Name())))
		}
	}
	return err
}
