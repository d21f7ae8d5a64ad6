package controller

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// stateQueryTable asks nodes for the states of their replicas in the replies to their heartbeats.
// An answer repeats the random ID of its query, so it was read after the query began.
// The zero value is empty, and it is safe for concurrent use.
type stateQueryTable struct {
	pending sync.Map // uint64 to stateQuery
}

type stateQuery struct {
	node       wire.NodeID
	partitions []wire.PartitionID
	answer     chan []placement.ReplicaState
}

// queryNode returns no states if ctx ends before node answers.
func (t *stateQueryTable) queryNode(ctx context.Context, node wire.NodeID, partitions []wire.PartitionID) []placement.ReplicaState {
	id, query := rand.Uint64(), stateQuery{node, partitions, make(chan []placement.ReplicaState, 1)}
	t.pending.Store(id, query)
	defer t.pending.Delete(id)
	select {
	case states := <-query.answer:
		return states
	case <-ctx.Done():
		return nil
	}
}

// exchangeQueries delivers the answers of node, and returns the queries that it has yet to answer.
func (t *stateQueryTable) exchangeQueries(node wire.NodeID, answers map[uint64][]placement.ReplicaState) map[uint64][]wire.PartitionID {
	unanswered := map[uint64][]wire.PartitionID{}
	for key, value := range t.pending.Range {
		id, query := key.(uint64), value.(stateQuery)
		if query.node != node {
			continue
		}
		if states, isAnswered := answers[id]; !isAnswered {
			unanswered[id] = query.partitions
		} else if _, isPending := t.pending.LoadAndDelete(id); isPending {
			query.answer <- states
		}
	}
	return unanswered
}
