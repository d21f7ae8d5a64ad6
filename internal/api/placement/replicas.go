package placement

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// The RPCs that storage nodes serve for the controller.
const (
	// MethodDescribeReplicas takes partition IDs, and returns a ReplicaState for each
	// of them of which the node holds data.
	MethodDescribeReplicas = wire.AgentMethodBase + 16 + iota
	// MethodChooseSplitKey takes a SplitKeyRequest and returns a wire.StorageID. Only
	// the leader answers. wire.ErrConflict means that the partition cannot split now.
	MethodChooseSplitKey
	// MethodDiscardReplicas takes the names of returned replicas, and deletes those.
	MethodDiscardReplicas
	// MethodProbeReplicas returns a ReplicaProbeResult.
	MethodProbeReplicas
	// MethodDialNode takes a Node, and returns the result of DialStorageNode. Nodes that hold only blobs serve it too.
	MethodDialNode
	// MethodListStoppedReplicas returns a ReplicaReport of the replicas with data that the node does not run. It is for
	// rebuilt records of any cluster version, and only a node that supports wire.ClusterVersion5 answers.
	MethodListStoppedReplicas
)

// SplitKeyRequest asks for the storage ID that divides a partition most evenly.
type SplitKeyRequest struct {
	Partition  wire.PartitionID `json:"partition"`
	Generation uint32           `json:"generation"`
	// IsByLoad divides the requests instead of the bytes.
	IsByLoad bool `json:"by_load,omitempty"`
	// IsForced accepts the middle of the range if one user has nearly everything.
	IsForced bool `json:"forced,omitempty"`
}

// PartitionUsage is what a leader has measured of a partition at Generation.
type PartitionUsage struct {
	Partition  wire.PartitionID `json:"id"`
	Generation uint32           `json:"generation,omitempty"`
	// SizeBytes counts the records with their index entries, and chunk files, but no
	// blob in a volume. It is nil until a reclamation pass has seen Generation.
	SizeBytes   *int64 `json:"bytes,omitempty"`
	RecordCount int64  `json:"records,omitempty"`
	// WriteCount and ReadCount are the requests of the last Duration.
	WriteCount uint64        `json:"writes,omitempty"`
	ReadCount  uint64        `json:"reads,omitempty"`
	Duration   time.Duration `json:"duration"`
	// IsPinned means that a backup is reading the partition, or that its chunk files
	// are moving to volumes.
	IsPinned bool `json:"pinned,omitempty"`
	// UnfinishedRuleChanges are the first users whose configs have export.ConfigValue.NeedsPass.
	UnfinishedRuleChanges []wire.StorageID `json:"unfinished_rule_changes,omitempty"`
}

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
	Replicas     []StoredReplica    `json:"replicas"`
	Incarnations StoredIncarnations `json:"incarnations,omitempty"`
}

// ReplicaState describes a replica in detail.
type ReplicaState struct {
	StoredReplica
	// LastTerm and LastIndex are those of the last entry in the replica's log.
	LastTerm  uint64           `json:"last_term"`
	LastIndex uint64           `json:"last_index"`
	Voters    []wire.ReplicaID `json:"voters"`
	// MayHaveLostValues means that the replica or its node has records of which no peer had an intact copy.
	MayHaveLostValues bool `json:"may_have_lost_values,omitempty"`
}

// ReportReplicas returns the version that the node's map must cover to reflect report.
func (c *Client) ReportReplicas(ctx context.Context, report ReplicaReport) (Version, error) {
	return transport.CallJSON[Version](ctx, c, transport.LaneControl, MethodReportReplicas, report)
}
