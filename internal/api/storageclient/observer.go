package storageclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// A gateway is an observer of the entries that its replies name. A replica whose disk may have been rolled back asks for
// them before it votes. If a group loses such an entry nevertheless, the gateway refuses to serve its users.
// A key node observes its fences, holds and restores in the same way. It refuses nothing, since that would block receipts.

// observer is the state of a client that has called StartObserver.
type observer struct {
	logger *slog.Logger
	// lostHistories has a lostHistory as each key.
	lostHistories sync.Map
}

// lostHistory is a group that lacks an entry which this gateway has observed, and the children of its splits.
type lostHistory struct {
	users       wire.Range
	incarnation uint64
}

// StartObserver makes the client of a gateway or key node an observer, and serves storageapi.MethodListObservedEntries.
// It must precede every request.
func (c *Client) StartObserver(logger *slog.Logger) {
	c.observer = &observer{logger: logger}
	c.endpoint.Handle(storageapi.MethodListObservedEntries, wire.RoleStorage, c.listObservedEntries)
}

func (c *Client) listObservedEntries(_ context.Context, _ transport.Peer, request []byte) (reply []byte, _ error) {
	decoder := wire.NewDecoder(request)
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		var observed storageapi.CommittedEntry
		if stored, exists := c.routes.Load(wire.PartitionID(decoder.Uint32())); exists {
			r := stored.(*route)
			r.mutex.Lock()
			observed = chooseLaterEntry(r.observed, r.splitEntry)
			r.mutex.Unlock()
		}
		reply = observed.Append(reply)
	}
	return reply, decoder.Err()
}

// ObserveEntry records an entry of partition that node has reported outside a reply of the partition, as if such a reply had named it.
func (c *Client) ObserveEntry(ctx context.Context, partition wire.PartitionID, node wire.NodeID, entry storageapi.CommittedEntry) error {
	r := c.getRoute(partition)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.observeEntryLocked(ctx, node, entry)
}

var errNeedsObserverCall = errors.New("the reply's entry must be checked with further calls")

// needsObserverCallLocked reports whether observeEntryLocked would block.
func (r *route) needsObserverCallLocked(entry storageapi.CommittedEntry) bool {
	isLaterTerm := r.observed.Incarnation == entry.Incarnation && r.observed.Term < entry.Term
	return r.client.observer != nil && entry.Index != 0 && (r.observed.Index == 0 || isLaterTerm)
}

// observeEntryLocked records the entry in a reply of node. It fails unless the history of that entry has every
// entry that was observed before. It releases r.mutex while it asks node, which happens once for each term.
func (r *route) observeEntryLocked(ctx context.Context, node wire.NodeID, entry storageapi.CommittedEntry) error {
	if r.client.observer == nil || entry.Index == 0 {
		return nil
	}
	if r.observed.Index == 0 {
		r.mutex.Unlock()
		err := r.observeSplitEntries(ctx, node)
		r.mutex.Lock()
		if err != nil {
			return err
		}
	}
	var checked storageapi.CommittedEntry
	for r.client.endpoint.Role() == wire.RoleGateway && r.observed != checked && r.observed.Incarnation == entry.Incarnation && r.observed.Term < entry.Term {
		checked = r.observed
		r.mutex.Unlock()
		err := r.checkObservedEntry(ctx, node, checked)
		r.mutex.Lock()
		if err != nil {
			return err
		}
	}
	switch {
	case r.observed.Incarnation != entry.Incarnation, r.observed.IsBefore(entry):
		r.observed = entry
	case entry.Term < r.observed.Term:
		// The reply was delayed. Only the current leader can tell whether its history has the entry.
		return fmt.Errorf("node %s answered in term %d, expected at least %d: %w", node, entry.Term, r.observed.Term, wire.ErrUnavailable)
	}
	return nil
}

// observeSplitEntries records the entries that created the partition. Without them, a parent whose replica was rolled
// back could elect a leader that lacks its split, and so the partition's entries too.
func (r *route) observeSplitEntries(ctx context.Context, node wire.NodeID) error {
	reply, err := r.client.endpoint.Call(ctx, node, transport.LaneControl, storageapi.MethodListSplitEntries, storageapi.AppendPartition(nil, r.partition))
	if err != nil {
		// The request itself has been served, so no error may claim that it had no effect.
		return fmt.Errorf("list the splits of partition %d on node %s: %s: %w", r.partition, node, err.Error(), wire.ErrUnavailable)
	}
	decoder := wire.NewDecoder(reply)
	ancestry := storageapi.DecodeAncestry(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	for _, ancestor := range ancestry {
		ancestorRoute := r.client.getRoute(ancestor.Partition)
		ancestorRoute.mutex.Lock()
		ancestorRoute.splitEntry = chooseLaterEntry(ancestorRoute.splitEntry, ancestor.SplitEntry)
		ancestorRoute.mutex.Unlock()
	}
	return nil
}

func chooseLaterEntry(first, second storageapi.CommittedEntry) storageapi.CommittedEntry {
	if first.Incarnation < second.Incarnation || first.Incarnation == second.Incarnation && first.IsBefore(second) {
		return second
	}
	return first
}

func (r *route) checkObservedEntry(ctx context.Context, node wire.NodeID, observed storageapi.CommittedEntry) error {
	request := observed.Append(storageapi.AppendPartition(nil, r.partition))
	reply, err := r.client.endpoint.Call(ctx, node, transport.LaneControl, storageapi.MethodCheckObservedEntry, request)
	if err != nil {
		// The request itself has been served, so no error may claim that it had no effect.
		return fmt.Errorf("check entry %d of term %d on node %s: %s: %w", observed.Index, observed.Term, node, err.Error(), wire.ErrUnavailable)
	}
	decoder := wire.NewDecoder(reply)
	if isExcluded := decoder.Bool(); !isExcluded {
		return decoder.Finish()
	}
	partition := r.client.placement.GetMap().GetPartition(r.partition)
	if _, isKnown := r.client.observer.lostHistories.LoadOrStore(lostHistory{partition.Range, partition.Incarnation}, nil); !isKnown {
		r.client.observer.logger.Error("a partition has lost an entry that this gateway has seen committed, so the gateway refuses its users; "+
			"merge the returned replica that has the entry, if there is one, and then restart the gateway",
			"partition", r.partition, "term", observed.Term, "index", observed.Index)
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
	for key := range r.client.observer.lostHistories.Range {
		if lost := key.(lostHistory); lost.incarnation == partition.Incarnation && lost.users.Covers(partition.Range) {
			return fmt.Errorf("partition %d has lost an entry that this gateway has seen committed: %w", r.partition, wire.ErrUnavailable)
		}
	}
	return nil
}
