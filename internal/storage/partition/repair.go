package partition

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

const (
	peerCallTimeout = 10 * time.Second
	// maxQueuedRepairBytes makes a reader store the queued repairs itself.
	maxQueuedRepairBytes = 8 << 20
)

// repairQueue collects records fetched from peers, so that many share one file.
type repairQueue struct {
	mutex        sync.Mutex
	replacements []engine.Replacement
	sizeBytes    int
	// hasSentLostValue means that a snapshot has passed over a value, which the next scrub counts.
	hasSentLostValue atomic.Bool
	// assignment is nil before SetAssignment.
	assignment atomic.Pointer[placement.Assignment]
}

// listPeers returns the other members in random order, with those that have failed at the end.
func (r *replica) listPeers() (peers, voters []wire.ReplicaID) {
	membership := r.group.GetStatus().Membership
	peers = slices.DeleteFunc(slices.Concat(membership.Voters, membership.Learners),
		func(peer wire.ReplicaID) bool { return peer.Node() == r.id.Node() })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var healthyPeers, failedPeers []wire.ReplicaID
	for _, peer := range peers {
		health := r.server.config.Endpoint.GetHealth(peer.Node())
		if health.HasFailed(time.Now()) || health.GetReport(time.Now()).Disk >= peerhealth.DiskUnusable {
			failedPeers = append(failedPeers, peer)
		} else {
			healthyPeers = append(healthyPeers, peer)
		}
	}
	return append(healthyPeers, failedPeers...), membership.Voters
}

// SetAssignment tells a running replica which of its peers still have their store.
func (s *Server) SetAssignment(assignment *placement.Assignment) {
	if r := s.getReplica(assignment.Partition); r != nil {
		r.repairs.assignment.Store(assignment)
	}
}

// isPeerLost reports whether the node of peer was removed, or has registered another store.
func (r *replica) isPeerLost(peer wire.ReplicaID) bool {
	assignment := r.repairs.assignment.Load()
	return r.server.config.Endpoint.IsDenied(peer.Node()) ||
		(assignment != nil && peer.Generation() <= assignment.Version && assignment.FindReplica(peer.Node()) != peer)
}

// queryPeers sends a request to one peer after another until accept takes a reply. It fails with wire.ErrNotFound if
// no voter can have an intact copy, and otherwise with wire.ErrUnavailable. A majority without a copy proves absence
// only if none of them has a damaged copy; isDamaged says that this replica has one. A damaged copy shows that the
// write existed, and its only other copy may be on a voter that does not answer.
func (r *replica) queryPeers(method wire.Method, request []byte, isDamaged bool, accept func(reply []byte) error) error {
	peers, voters := r.listPeers()
	lacking := []wire.ReplicaID{r.id}
	isBusy := false
	for _, peer := range peers {
		payload := append(wire.AppendUint64(storageapi.AppendPartition(nil, r.partition.ID()), uint64(peer)), request...)
		ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout)
		reply, err := r.server.config.Endpoint.Call(ctx, peer.Node(), transport.LaneBulk, method, payload)
		cancel()
		if err == nil {
			err = accept(reply)
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, wire.ErrOverloaded):
			isBusy = true
		case errors.Is(err, wire.ErrNotFound) || errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrErased):
			lacking, isDamaged = append(lacking, peer), isDamaged || errors.Is(err, wire.ErrCorrupt)
		}
	}
	mayHaveCopy := func(voter wire.ReplicaID) bool {
		return voter.Node() != r.id.Node() && !slices.Contains(lacking, voter) && !r.isPeerLost(voter)
	}
	if index := slices.IndexFunc(voters, mayHaveCopy); isDamaged && index >= 0 {
		return fmt.Errorf("replica %s of partition %d may have the only intact copy, and is %w; start its node, or remove it if it is lost",
			voters[index], r.partition.ID(), wire.ErrUnavailable)
	}
	if !isBusy && storageapi.IncludesMajority(lacking, voters) {
		return fmt.Errorf("replicas %v of partition %d have no copy: %w", lacking, r.partition.ID(), wire.ErrNotFound)
	}
	return fmt.Errorf("the peers of partition %d are %w", r.partition.ID(), wire.ErrUnavailable)
}

// checkRecipient decodes the replica that queryPeers has addressed. That an empty
// successor on the same node has no copy does not show that a voter reclaimed it.
func (r *replica) checkRecipient(decoder *wire.Decoder) error {
	if recipient := wire.ReplicaID(decoder.Uint64()); recipient != r.id {
		return fmt.Errorf("replica %s runs in place of %s: %w", r.id, recipient, wire.ErrUnavailable)
	}
	return nil
}

// fetchRecord returns a peer's copy of exactly the revision of item.
func (r *replica) fetchRecord(item *engine.Item) (record storageapi.Record, err error) {
	request := storageapi.GetRequest{User: item.User, Key: item.Key}
	payload := request.Append(nil)
	if item.Kind == engine.KindRetained {
		payload = wire.AppendBool(payload, true)
	}
	err = r.queryPeers(storageapi.MethodFetchRecord, payload, true, func(reply []byte) error {
		decoder := wire.NewDecoder(reply)
		record = storageapi.DecodeRecord(decoder)
		if record.Revision != item.Revision || values.NewPointer(item.Pointer.Address, record.Meta, record.Value) != item.Pointer {
			return wire.ErrNotFound
		}
		return decoder.Finish()
	})
	return record, err
}

func (r *replica) serveFetchRecord(decoder *wire.Decoder, reply []byte) ([]byte, error) {
	if err := r.checkRecipient(decoder); err != nil {
		return nil, err
	}
	request := storageapi.DecodeGetRequest(decoder)
	kind := engine.KindRecord
	if decoder.Remaining() > 0 && decoder.Bool() {
		kind = engine.KindRetained
	}
	entry, _, err := r.partition.GetEntry(kind, request.User, request.Key)
	if err := errors.Join(decoder.Finish(), err); err != nil {
		return nil, err
	}
	record, err := r.server.engine.ReadRecord(&engine.Item{Key: request.Key, Entry: entry}, true, new([]byte))
	return storageapi.AppendRecord(reply, &record), err
}

func (r *replica) queueRepair(replacement engine.Replacement) {
	queue := &r.repairs
	queue.mutex.Lock()
	queue.replacements = append(queue.replacements, replacement)
	queue.sizeBytes += len(replacement.Record.Key) + len(replacement.Record.Meta) + len(replacement.Record.Value)
	isFull := queue.sizeBytes >= maxQueuedRepairBytes
	queue.mutex.Unlock()
	if isFull {
		r.storeRepairs()
	}
}

// storeRepairs replaces the damaged payloads. After a failure they stay damaged
// until the next read or scrub.
func (r *replica) storeRepairs() {
	queue := &r.repairs
	queue.mutex.Lock()
	replacements := queue.replacements
	queue.replacements, queue.sizeBytes = nil, 0
	queue.mutex.Unlock()
	if len(replacements) == 0 {
		return
	}
	if err := r.partition.Repair(replacements); err != nil {
		r.logFailure("store repaired values", err)
		return
	}
	r.server.metrics.repairs.WithLabelValues("value").Add(float64(len(replacements)))
	r.server.config.Logger.Warn("repaired damaged values from peers", "partition", r.partition.ID(), "value_count", len(replacements))
	r.server.RequestScrub()
}

// logFailure logs err, unless it is nil. It serves background work, which has no caller to return an error to.
func (r *replica) logFailure(operation string, err error) {
	if err != nil && r.ctx.Err() == nil {
		r.server.config.Logger.Warn("storage operation failed", "operation", operation, "partition", r.partition.ID(), "error", err)
	}
}
