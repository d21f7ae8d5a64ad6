package placement

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
)

// The RPCs that the controller leader serves. The payloads of those from
// MethodGetStatus to MethodListBackups are the JSON types of package client.
const (
	MethodAdmitNode = wire.ControllerMethodBase + iota
	MethodFetchUpdate
	MethodRegisterStore
	MethodHeartbeat
	MethodGetStatus
	MethodGetNode
	MethodDrainNode
	MethodRemoveNode
	MethodCheckSafeToStop
	MethodUpdatePolicy
	MethodSubmitBackupJob
	MethodGetBackupJob
	MethodListBackups
	MethodCheckReleased
	MethodCancelBackupJob
	MethodLocateBackup
	MethodSetBackupRepository
	MethodReportReplicas
	MethodListPartitions
	MethodSplitPartition
	MethodRecoverPartitions
	MethodSwapBucketDefaults
	MethodSetPreferredZone
	_ // Release 0.4.0 called this method.
	MethodListReturned
	MethodDiscardReturned
	MethodListBackupRecords
	MethodGetRepositoryAccess
	MethodAssessCopies
	MethodAssessStores
	MethodAdoptReplicas
	// The next two need wire.ClusterVersion5.
	MethodSelectBackup
	MethodListRestorePoints
)

// UpdateRequest asks for the changes after Since.
type UpdateRequest struct {
	Since Version    `json:"since"`
	Build wire.Build `json:"build"`
	// BucketDefaultsRevision is that of the caller's copy.
	BucketDefaultsRevision string `json:"bucket_defaults_revision,omitempty"`
	// ProcessID is random, and changes when the caller restarts.
	ProcessID uint64 `json:"process_id,omitempty"`
	// IsUnready means that the caller fails /readyz.
	IsUnready bool `json:"unready,omitempty"`
	// Slowness is as in adminapi.NodeStatus.
	Slowness string `json:"slowness,omitempty"`
	// Disk describes a key node's data directory.
	Disk diskprobe.Health `json:"disk,omitzero"`
	// ClockOffsetSeconds is as in adminapi.NodeStatus.
	ClockOffsetSeconds int64 `json:"clock_offset_seconds,omitempty"`
}

// Update is the reply to an UpdateRequest.
type Update struct {
	Version Version `json:"version"`
	// ClusterVersion is zero until the controller has first raised it.
	ClusterVersion wire.ClusterVersion `json:"cluster_version,omitempty"`
	// IsFull means that Assignments replaces every assignment of the caller.
	IsFull      bool         `json:"full,omitempty"`
	Assignments []Assignment `json:"assignments,omitempty"`
	// Nodes lists the new or changed nodes that the caller may have to dial.
	Nodes        []Node        `json:"nodes,omitempty"`
	RemovedNodes []wire.NodeID `json:"removed_nodes,omitempty"`
	// IsCallerUnknown means that the controller has no record of the caller.
	IsCallerUnknown bool `json:"caller_unknown,omitempty"`
	// BucketDefaults is set if the copy of a calling gateway differs.
	BucketDefaults *adminapi.BucketDefaultsState `json:"bucket_defaults,omitempty"`
	// DefaultRuleHistory is that of the bucket defaults.
	DefaultRuleHistory string `json:"default_rule_history,omitempty"`
	// ClusterTime and ClusterInterval are as in keyapi.Status, or zero if the controller does not know them.
	ClusterTime     time.Time            `json:"cluster_time,omitzero"`
	ClusterInterval clustertime.Interval `json:"cluster_interval,omitzero"`
	// IsClockOutlier means that the calling gateway reported a clock offset, and at least half of the running gateways
	// are ready and report none. The caller's clock is then wrong, rather than those of the key nodes.
	IsClockOutlier bool `json:"clock_outlier,omitempty"`
}

// StoreID is the random name of one generation of a storage node's data.
type StoreID uint64

// Registration asks whether a storage node may run the replicas of its store.
// The controller answers wire.ErrStale if the store went back in time.
type Registration struct {
	Node  Node    `json:"node"`
	Store StoreID `json:"store"`
	// Session is random, and new each time that the store is opened.
	Session uint64 `json:"session"`
	// Position is compared with what the controller has recorded.
	Position     wal.Position                        `json:"position"`
	Replicas     map[wire.PartitionID]wire.ReplicaID `json:"replicas,omitempty"`
	Incarnations StoredIncarnations                  `json:"incarnations,omitempty"`
}

// Heartbeat is a storage node's periodic report. The controller answers
// wire.ErrNotFound if the node must register again, and wire.ErrConflict if a
// later session has registered under the node's name.
type Heartbeat struct {
	Build     wire.Build   `json:"build"`
	Session   uint64       `json:"session"`
	Position  wal.Position `json:"position"`
	DiskBytes uint64       `json:"disk_bytes"`
	FreeBytes uint64       `json:"free_bytes"`
	// Slowness is as in adminapi.NodeStatus.
	Slowness string `json:"slowness,omitempty"`
	// IsUnready is set by the controller from an UpdateRequest.
	IsUnready bool `json:"-"`
	// ProcessID is set by the controller for a node without a Session.
	ProcessID uint64 `json:"-"`
	// Disk describes the store's directory. A node whose disk has a problem is down.
	Disk diskprobe.Health `json:"disk,omitzero"`
	// ReplicaBytes estimates the disk space that one more replica would take.
	ReplicaBytes uint64 `json:"replica_bytes,omitempty"`
	// Placement is the version of the map that the rest of the report refers to.
	Placement   Version `json:"placement"`
	LeaderCount int     `json:"leader_count"`
	// Recovering lists the assigned partitions whose local replica has not caught
	// up with a leader.
	Recovering []wire.PartitionID `json:"recovering,omitempty"`
	// StaleReplicas lists the node's assigned replicas that do not run or know no leader, and the
	// members that are unreachable or behind in the partitions that it leads.
	StaleReplicas []PartitionReplica `json:"stale_replicas,omitempty"`
	// Usage describes the partitions that the node leads, except empty and idle ones.
	Usage    []PartitionUsage `json:"usage,omitempty"`
	CPUCount int              `json:"cpu_count,omitempty"`
	// Memberships describes changing partitions that the node leads.
	Memberships []MembershipReport `json:"memberships,omitempty"`
	// Returned lists the returned replicas that the node keeps.
	Returned []ReturnedReplica `json:"returned,omitempty"`
	// DamagedRecordCount is as in adminapi.NodeStatus.
	DamagedRecordCount int `json:"damaged_record_count,omitempty"`
	// HasSentLostValue means that a snapshot has passed over a value that no replica could read.
	HasSentLostValue bool `json:"has_sent_lost_value,omitempty"`
	// KeptCopyCount counts the retired stores and the unassigned replicas that the node has not deleted.
	KeptCopyCount int `json:"kept_copy_count,omitempty"`
	// SlowMoves describes the node's partitions that have been changing for some time.
	SlowMoves []MoveReport `json:"slow_moves,omitempty"`
	// ClockOffsetSeconds is as in adminapi.NodeStatus.
	ClockOffsetSeconds int64 `json:"clock_offset_seconds,omitempty"`
	// StateAnswers holds the result of each of the previous reply's StateQueries, by the query's ID.
	StateAnswers map[uint64][]ReplicaState `json:"state_answers,omitempty"`
}

// PartitionReplica identifies one replica in the cluster.
type PartitionReplica struct {
	Partition wire.PartitionID `json:"partition"`
	Replica   wire.ReplicaID   `json:"replica"`
}

// ReplicaProbeResult is what a storage node measured during a call of MethodProbeReplicas.
type ReplicaProbeResult struct {
	// ReachablePeers lists the nodes that share a partition with it and answered its call.
	ReachablePeers []wire.NodeID `json:"reachable_peers,omitempty"`
	// StaleReplicas is as in Heartbeat.
	StaleReplicas []PartitionReplica `json:"stale_replicas,omitempty"`
}

// MoveReport is one replica's view of a membership change that began Duration ago.
type MoveReport struct {
	Partition wire.PartitionID `json:"partition"`
	Duration  time.Duration    `json:"duration"`
	Term      uint64           `json:"term"`
	// Leader is zero if the replica knows none.
	Leader   wire.NodeID      `json:"leader,omitempty"`
	Voters   []wire.ReplicaID `json:"voters,omitempty"`
	Learners []wire.ReplicaID `json:"learners,omitempty"`
	// Lagging lists, in the leader's report, the members that are not caught up.
	Lagging []wire.ReplicaID `json:"lagging,omitempty"`
}

// MembershipReport is a leader's confirmed statement that Voters are the
// committed voters of a partition, made under the assignment of Version.
type MembershipReport struct {
	Partition wire.PartitionID `json:"partition"`
	Version   uint32           `json:"version"`
	Voters    []wire.ReplicaID `json:"voters"`
	// Members lists Voters and the learners. The controller logs it only at wire.ClusterVersion4.
	Members []wire.ReplicaID `json:"members,omitempty"`
	// Descriptor is the leader's own.
	Descriptor Descriptor `json:"descriptor,omitzero"`
	// Group is the leader's own too. A report without Voters states only that.
	Group GroupState `json:"group,omitzero"`
}

// HeartbeatReply is the reply to a Heartbeat.
type HeartbeatReply struct {
	// Placement is the version that the node's map must cover to be current.
	Placement Version `json:"placement"`
	// Watermark is the highest position that the node is known to have reached.
	Watermark wal.Position `json:"witnessed"`
	// IsRejoined means that no group still counts on a replica of one of the
	// node's earlier stores.
	IsRejoined bool `json:"rejoined"`
	// StateQueries replaces calls of MethodDescribeReplicas to a node that the controller cannot dial. It maps random IDs to arguments.
	StateQueries map[uint64][]wire.PartitionID `json:"state_queries,omitempty"`
}
