package placement

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// MethodDescribeReplicas is served by storage nodes. It takes partition IDs, and
// returns a ReplicaState for each of them of which the node holds data.
const MethodDescribeReplicas = wire.AgentMethodBase + 16

// StoredReplica is a replica that holds a range.
type StoredReplica struct {
	Partition wire.PartitionID `json:"partition"`
	Replica   wire.ReplicaID   `json:"replica"`
	Descriptor
}

// ReplicaReport tells the controller of the replicas that splits have changed or
// created on a node. A node deletes a replica only if the controller knew of it.
type ReplicaReport struct {
	Node    wire.NodeID `json:"node"`
	Session uint64      `json:"session"`
	// Replicas is in the order of the ranges, so a parent precedes its children.
	Replicas []StoredReplica `json:"replicas"`
}

// ReplicaState describes a replica in detail.
type ReplicaState struct {
	StoredReplica
	// LastTerm and LastIndex are those of the last entry in the replica's log.
	LastTerm  uint64           `json:"last_term"`
	LastIndex uint64           `json:"last_index"`
	Voters    []wire.ReplicaID `json:"voters"`
}

// ReportReplicas returns the version that the node's map must cover to reflect report.
func (c *Client) ReportReplicas(ctx context.Context, report ReplicaReport) (Version, error) {
	return transport.CallJSON[Version](ctx, c, transport.LaneControl, MethodReportReplicas, report)
}
