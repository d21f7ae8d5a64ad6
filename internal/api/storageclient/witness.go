package storageclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// A gateway is a witness of the entries that its replies name. A replica whose disk may have been rolled back asks for
// them before it votes. If a group loses such an entry nevertheless, the gateway refuses to serve its users.

// witness is the state of a client that has called StartWitness.
type witness struct {
	logger *slog.Logger
	// lostHistories has a lostHistory as each key.
	lostHistories sync.Map
}

// lostHistory is a group that lacks an entry which this gateway has witnessed, and the children of its splits.
type lostHistory struct {
	users       wire.Range
	incarnation uint64
}

// StartWitness makes the client of a gateway a witness, and serves storageapi.MethodListWitnessedEntries.
// It must precede every request.
func (c *Client) StartWitness(logger *slog.Logger) {
	c.witness = &witness{logger: logger}
	c.endpoint.Handle(storageapi.MethodListWitnessedEntries, wire.RoleStorage, c.listWitnessedEntries)
}

func (c *Client) listWitnessedEntries(_ context.Context, _ transport.Peer, request []byte) (reply []byte, _ error) {
	decoder := wire.NewDecoder(request)
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		var witnessed storageapi.CommittedEntry
		if stored, exists := c.routes.Load(wire.PartitionID(decoder.Uint32())); exists {
			r := stored.(*route)
			r.mutex.Lock()
			witnessed = r.witnessed
			r.mutex.Unlock()
		}
		reply = witnessed.Append(reply)
	}
	return reply, decoder.Err()
}

// witnessEntryLocked records the entry in a reply of node. It fails unless the history of that entry has every
// entry that was witnessed before. It releases r.mutex while it asks node, which happens once for each term.
func (r *route) witnessEntryLocked(ctx context.Context, node wire.NodeID, entry storageapi.CommittedEntry) error {
	if r.client.witness == nil || entry.Index == 0 {
		return nil
	}
	var checked storageapi.CommittedEntry
	for r.witnessed != checked && r.witnessed.Incarnation == entry.Incarnation && r.witnessed.Term < entry.Term {
		checked = r.witnessed
		r.mutex.Unlock()
		err := r.checkWitnessedEntry(ctx, node, checked)
		r.mutex.Lock()
		if err != nil {
			return err
		}
	}
	switch {
	case r.witnessed.Incarnation != entry.Incarnation, r.witnessed.IsBefore(entry):
		r.witnessed = entry
	case entry.Term < r.witnessed.Term:
		// The reply was delayed. Only the current leader can tell whether its history has the entry.
		return fmt.Errorf("node %s answered in term %d, expected at least %d: %w", node, entry.Term, r.witnessed.Term, wire.ErrUnavailable)
	}
	return nil
}

func (r *route) checkWitnessedEntry(ctx context.Context, node wire.NodeID, witnessed storageapi.CommittedEntry) error {
	request := witnessed.Append(storageapi.AppendPartition(nil, r.partition))
	reply, err := r.client.endpoint.Call(ctx, node, transport.LaneControl, storageapi.MethodCheckWitnessedEntry, request)
	if err != nil {
		// The request itself has been served, so no error may claim that it had no effect.
		return fmt.Errorf("check entry %d of term %d on node %s: %s: %w", witnessed.Index, witnessed.Term, node, err.Error(), wire.ErrUnavailable)
	}
	decoder := wire.NewDecoder(reply)
	if isExcluded := decoder.Bool(); !isExcluded {
		return decoder.Finish()
	}
	partition := r.client.placement.GetMap().GetPartition(r.partition)
	if _, isKnown := r.client.witness.lostHistories.LoadOrStore(lostHistory{partition.Range, partition.Incarnation}, nil); !isKnown {
		r.client.witness.logger.Error("a partition has lost an entry that this gateway has seen committed, so the gateway refuses its users; "+
			"merge the returned replica that has the entry, if there is one, and then restart the gateway",
			"partition", r.partition, "term", witnessed.Term, "index", witnessed.Index)
	}
	r.client.hasLostHistory.Store(true)
	return r.checkHistory()
}

// checkHistory returns wire.ErrUnavailable if the partition continues a lostHistory.
func (r *route) checkHistory() error {
	if !r.client.hasLostHistory.Load() {
		return nil
	}
	partition := r.client.placement.GetMap().GetPartition(r.partition)
	for key := range r.client.witness.lostHistories.Range {
		if lost := key.(lostHistory); lost.incarnation == partition.Incarnation && lost.users.Covers(partition.Range) {
			return fmt.Errorf("partition %d has lost an entry that this gateway has seen committed: %w", r.partition, wire.ErrUnavailable)
		}
	}
	return nil
}
