package adminapi

// The values of PartitionStatus.State.
const (
	PartitionHealthy         = "healthy"
	PartitionUnderReplicated = "under-replicated"
	PartitionMoving          = "moving"
	PartitionSplitting       = "splitting"
	PartitionUnavailable     = "unavailable"
	// PartitionRestoring and PartitionRecovering serve no user yet.
	PartitionRestoring  = "restoring"
	PartitionRecovering = "recovering"
)

// PartitionStatus describes one partition.
type PartitionStatus struct {
	ID uint32 `json:"id"`
	// Range holds the bounds of the partition's storage IDs in hexadecimal, such as "40-80".
	Range string `json:"range"`
	// Generation counts the splits that led to Range.
	Generation      uint32   `json:"generation"`
	State           string   `json:"state"`
	Nodes           []string `json:"nodes"`
	PreferredLeader string   `json:"preferred_leader"`
	// SizeBytes counts records, not blobs. It is nil if the partition is empty and idle, or
	// has not been measured since its last split.
	SizeBytes   *int64 `json:"size_bytes,omitempty"`
	RecordCount int64  `json:"record_count"`
	// The rates are averages over about 30 seconds.
	WritesPerSecond float64 `json:"writes_per_second"`
	ReadsPerSecond  float64 `json:"reads_per_second"`
}

// SplitRequest names a partition at its current Generation, which makes it idempotent.
type SplitRequest struct {
	ID         uint32 `json:"id"`
	Generation uint32 `json:"generation"`
}

// PartitionsResponse lists partitions in the order of their ranges.
type PartitionsResponse struct {
	Partitions []PartitionStatus `json:"partitions"`
}

// Survivor is the replica from which a partition without a majority can continue.
type Survivor struct {
	// ID is that of the partition.
	ID   uint32 `json:"id"`
	Node string `json:"node"`
	// LastIndex is the end of the replica's log. Later writes are lost.
	LastIndex uint64 `json:"last_index"`
}

// SkippedPartition is a partition without a majority that a recovery cannot help.
type SkippedPartition struct {
	ID     uint32 `json:"id"`
	Reason string `json:"reason"`
}

// RecoveryPlan describes the partitions that have no majority.
type RecoveryPlan struct {
	Survivors []Survivor         `json:"survivors"`
	Skipped   []SkippedPartition `json:"skipped,omitempty"`
	// HasUnknownNodes means that some voters are on nodes that have not registered
	// since the key service was recovered. Those may still have a majority.
	HasUnknownNodes bool `json:"unknown_nodes,omitempty"`
}

// RecoveryRequest confirms the Survivors of a RecoveryPlan. Without any it only asks for the plan.
type RecoveryRequest struct {
	Survivors []Survivor `json:"survivors"`
}

// AdoptionPlan describes the stopped replicas that an adoption starts.
type AdoptionPlan struct {
	// Nodes lists every storage node that has registered since the key service was recovered.
	Nodes        []AdoptionNode `json:"nodes"`
	ReplicaCount int            `json:"replica_count"`
}

// AdoptionNode is one storage node of an AdoptionPlan.
type AdoptionNode struct {
	Name         string `json:"name"`
	ReplicaCount int    `json:"replica_count"`
}

// AdoptionRequest confirms that Nodes run on their latest data directories. Without any it only asks for the plan.
type AdoptionRequest struct {
	Nodes []string `json:"nodes"`
}

// ReturnedReplica is a replica that came back after its partition was re-created or recovered.
type ReturnedReplica struct {
	ID        string `json:"id"`
	Node      string `json:"node"`
	Partition uint32 `json:"partition"`
	Range     string `json:"range"`
	// LastIndex is the end of the replica's log.
	LastIndex uint64 `json:"last_index"`
	SizeBytes int64  `json:"size_bytes"`
}

// ReturnedReplicasResponse lists returned replicas in the order of their ranges.
type ReturnedReplicasResponse struct {
	Replicas []ReturnedReplica `json:"replicas"`
}

// DiscardReturnedRequest is the body of POST partitions/returned/discard.
type DiscardReturnedRequest struct {
	IDs []string `json:"ids"`
	// ComparisonJobID names a restore with FromReturned and DryRun that has found nothing to recover
	// from the current returned replicas. Force discards without one.
	ComparisonJobID string `json:"comparison_job_id,omitempty"`
	Force           bool   `json:"force,omitempty"`
	// Missing also gives up every lost replica that has not returned, so that sweeps free its chunks.
	Missing bool `json:"missing,omitempty"`
}
