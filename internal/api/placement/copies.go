package placement

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ReplicaCopy is a stored replica that does not run: it is unassigned, or in a retired store.
type ReplicaCopy struct {
	ReturnedReplica
	Replica wire.ReplicaID `json:"replica"`
	// WasAbsent means that the replica has not just been stopped, so its group may have given up values without asking it.
	WasAbsent bool `json:"was_absent,omitempty"`
}

// CopyVerdict says what a node may do with a ReplicaCopy.
type CopyVerdict uint8

const (
	// CopyUndecided means that a group which should hold the copy's writes has not shown
	// that it does. The node leaves the copy unchanged and asks again.
	CopyUndecided CopyVerdict = iota
	// CopyRedundant means that running majorities of the same incarnation hold all of its writes.
	CopyRedundant
	// CopyUnique means that its group is lost or was replaced, so it becomes a returned replica.
	CopyUnique
)

// StoreQuery asks about the retired stores of the calling node.
type StoreQuery struct {
	// Replicas is the content of one retired store, or empty if that is unknown.
	Replicas map[wire.PartitionID]wire.ReplicaID `json:"replicas,omitempty"`
	// Stopped is the node's answer to MethodListStoppedReplicas, if its current store is open.
	Stopped ReplicaReport `json:"stopped,omitzero"`
	// PreviousOwner, unless zero, is the node that has written the stores.
	PreviousOwner wire.NodeID `json:"previous_owner,omitempty"`
}

// StoreVerdict answers a StoreQuery.
type StoreVerdict struct {
	// IsRedundant means that every partition has a healthy majority, and that none waits
	// for replicas of an earlier incarnation. It holds for a store of any content.
	IsRedundant bool `json:"redundant,omitempty"`
	// HasMissingReplicas means that some partition waits for replicas of an earlier incarnation.
	HasMissingReplicas bool `json:"missing_replicas,omitempty"`
	// IsNeeded means that a replica of the store would resume in a partition that has lost its majority.
	IsNeeded bool `json:"needed,omitempty"`
	// IsCurrentDispensable means that no partition depends on the store that the node registered last.
	IsCurrentDispensable bool `json:"current_dispensable,omitempty"`
	// IsPreviousOwnerRemoved means that the calling node may take over the stores.
	IsPreviousOwnerRemoved bool `json:"previous_owner_removed,omitempty"`
	// LostValuePeers are the other nodes with a replica of a partition that may have lost values.
	LostValuePeers []wire.NodeID `json:"lost_value_peers,omitempty"`
}

// AssessCopies returns a verdict for each of copies. It needs no session.
func (c *Client) AssessCopies(ctx context.Context, copies []ReplicaCopy) ([]CopyVerdict, error) {
	return transport.CallJSON[[]CopyVerdict](ctx, c, transport.LaneControl, MethodAssessCopies, copies)
}

// AssessStores answers query from heartbeats that arrive after the call. It needs no session.
func (c *Client) AssessStores(ctx context.Context, query StoreQuery) (StoreVerdict, error) {
	return transport.CallJSON[StoreVerdict](ctx, c, transport.LaneControl, MethodAssessStores, query)
}
