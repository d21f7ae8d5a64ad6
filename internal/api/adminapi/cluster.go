package adminapi

import (
	"encoding/json"
	"time"
)

// NodeState is the membership state of a node.
type NodeState string

// The states of a node.
const (
	NodeActive   NodeState = "active"
	NodeDraining NodeState = "draining"
	// NodeDrained is a draining node that holds no replica any more.
	NodeDrained NodeState = "drained"
	// NodeRemoved is permanent: the name is locked out.
	NodeRemoved NodeState = "removed"
)

// NodeStatus describes one node.
type NodeStatus struct {
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Address string    `json:"address"`
	Zone    string    `json:"zone,omitempty"`
	Host    string    `json:"host,omitempty"`
	State   NodeState `json:"state"`
	// IsUp means that the node contacted the controller in the last few seconds,
	// and that its data directory passed a write and a read.
	IsUp         bool   `json:"up"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	DiskBytes    uint64 `json:"disk_bytes,omitempty"`
	FreeBytes    uint64 `json:"free_bytes,omitempty"`
	// IsDiskFull means that the node refuses new records for lack of space, or soon will.
	IsDiskFull bool `json:"disk_full,omitempty"`
	// Slowness says why a key or storage node hands over its leaderships, or why a gateway fails /readyz.
	Slowness string `json:"slowness,omitempty"`
	// DamagedRecordCount counts the records that the node's last scrub could not repair from any replica.
	DamagedRecordCount int `json:"damaged_record_count,omitempty"`
	// MaintenanceUntil is the end of the node's maintenance window, if one is open.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	// DiskProblem says why a node that is running counts as down.
	DiskProblem string `json:"disk_problem,omitempty"`
	// VolumeCount is the number of replicas of volumes on BlobDisks.
	VolumeCount int          `json:"volume_count,omitempty"`
	BlobDisks   []DiskStatus `json:"blob_disks,omitempty"`
	// Release and MaxClusterVersion describe the program of a node that is up.
	Release           string `json:"release,omitempty"`
	MaxClusterVersion int    `json:"max_cluster_version,omitempty"`
	// KeyWiping is one of the KeyWiping constants. It is empty for a storage node, which
	// holds no key, and for a node that is down or runs release 0.2.0.
	KeyWiping string `json:"key_wiping,omitempty"`
	// ClockOffsetSeconds is how far the clock of a gateway or key node is ahead of those of a
	// majority of the key nodes or, if negative, behind. It is 0 within 15 minutes.
	ClockOffsetSeconds int64 `json:"clock_offset_seconds,omitempty"`
}

// PartitionCounts summarizes the health of the partitions. A healthy replica is
// a voter that is up and has caught up since its node started.
type PartitionCounts struct {
	Total int `json:"total"`
	// UnderReplicated partitions have fewer healthy replicas than they should.
	UnderReplicated int `json:"under_replicated"`
	// Unavailable partitions lack a healthy majority, or await a restore.
	Unavailable int `json:"unavailable"`
	// Moving partitions have a membership change in progress.
	Moving int `json:"moving"`
}

// SlowMove is a partition whose move began more than ten seconds ago.
type SlowMove struct {
	Partition       uint32 `json:"partition"`
	DurationSeconds int64  `json:"duration_seconds"`
	// Reason says what the move waits for.
	Reason string `json:"reason"`
}

// BackupStatus describes the data backups.
type BackupStatus struct {
	IsEnabled bool `json:"enabled"`
	// LastID and LastStartedAt describe the newest complete backup.
	LastID        string    `json:"last_id,omitempty"`
	LastStartedAt time.Time `json:"last_started_at,omitzero"`
	// LastError says why the latest attempt failed, or what damage was found since.
	LastError string `json:"last_error,omitempty"`
	// SharesLocationWithKeyArchive means that whoever writes the backups can delete the key archive.
	SharesLocationWithKeyArchive bool `json:"shares_location_with_key_archive,omitempty"`
	// Continuous is nil while Policy.ContinuousBackupSeconds is 0.
	Continuous *ContinuousBackupStatus `json:"continuous,omitempty"`
	// Jobs lists the unfinished jobs.
	Jobs []BackupJob `json:"jobs,omitempty"`
	// FormerRepositories lists the earlier repositories that still hold backups, or cannot be listed.
	FormerRepositories []FormerRepository `json:"former_repositories,omitempty"`
}

// FormerRepository is a location to which backups no longer go, and which nothing prunes.
type FormerRepository struct {
	Location    string `json:"location"`
	BackupCount int    `json:"backup_count"`
	// ExpiredBackupCount counts those of the backups that are older than the retention.
	ExpiredBackupCount int `json:"expired_backup_count"`
	// Error says why the location could not be listed.
	Error string `json:"error,omitempty"`
}

// ClusterStatus answers GET status.
type ClusterStatus struct {
	// Verdict is empty while the controller leader runs release 0.5.0. Problems has the critical ones first.
	Verdict  Verdict   `json:"verdict,omitempty"`
	Problems []Problem `json:"problems,omitempty"`

	ClusterID        string          `json:"cluster_id"`
	ClusterVersion   int             `json:"cluster_version"`
	ControllerLeader string          `json:"controller_leader"`
	Nodes            []NodeStatus    `json:"nodes"`
	Partitions       PartitionCounts `json:"partitions"`
	SlowMoves        []SlowMove      `json:"slow_moves,omitempty"`
	Volumes          VolumeCounts    `json:"volumes"`
	Backup           BackupStatus    `json:"backup"`
	// KeyService holds the key epoch, the members, the pending erasures and the
	// state of the key archive. If it is absent, KeyServiceError says why.
	KeyService      json.RawMessage `json:"key_service,omitempty"`
	KeyServiceError string          `json:"key_service_error,omitempty"`
	// CriticalDomains is sorted with the key service's first.
	CriticalDomains []CriticalDomain `json:"critical_domains,omitempty"`
	// ReturnedReplicas wait for an administrator to recover or discard them.
	ReturnedReplicas int `json:"returned_replicas,omitempty"`
	// NeedsAdoption means that the key service was recovered from an archive that may lack restores, recoveries and
	// storage nodes. Some partitions then wait for an AdoptionRequest or a restore, and Nodes may be incomplete.
	NeedsAdoption bool `json:"needs_adoption,omitempty"`
	// PartitionsWithMissingReplicas were restored or recovered, and keep the chunks that their lost replicas may refer to.
	PartitionsWithMissingReplicas int `json:"partitions_with_missing_replicas,omitempty"`
}

// The kinds of failure domain.
const (
	DomainZone = "zone"
	DomainHost = "host"
)

// CriticalDomain is a zone or host without which the key service, a partition or a volume has no majority.
type CriticalDomain struct {
	// Kind is DomainZone or DomainHost.
	Kind string `json:"kind"`
	Name string `json:"name"`
	// KeyNodeCount is the number of its key nodes, or zero if the others are a majority.
	KeyNodeCount int `json:"key_node_count,omitempty"`
	// PartitionCount counts the partitions whose other replicas are no majority.
	PartitionCount int `json:"partition_count,omitempty"`
	// VolumeCount counts the volumes whose other replicas are no majority.
	VolumeCount int `json:"volume_count,omitempty"`
}

// DrainRequest is the body of POST nodes/drain.
type DrainRequest struct {
	Node string `json:"node"`
	// Cancel makes the node active again.
	Cancel bool `json:"cancel,omitempty"`
}

// RemoveRequest is the body of POST nodes/remove.
type RemoveRequest struct {
	Node string `json:"node"`
	// Force removes a storage node even if that costs a partition its majority.
	Force bool `json:"force,omitempty"`
	// IsUnlisted, with Force, accepts the name of a storage node that the cluster has not known since `key-service recover`.
	IsUnlisted bool `json:"unlisted,omitempty"`
	// AcceptsRunning, with Force, accepts a storage node that is running and has replicas.
	AcceptsRunning bool `json:"running,omitempty"`
}

// SafeToStopRequest is the body of POST nodes/safe-to-stop.
type SafeToStopRequest struct {
	Nodes []string `json:"nodes"`
	// IsCheckOnly neither leases an approval nor counts those of other callers.
	IsCheckOnly bool `json:"check_only,omitempty"`
}

// SafeToStopResponse answers a SafeToStopRequest.
type SafeToStopResponse struct {
	IsSafe  bool     `json:"safe"`
	Reasons []string `json:"reasons,omitempty"`
	// DownNodes lists the named nodes that are down already.
	DownNodes []string `json:"down_nodes,omitempty"`
}

// Policy holds the settings of repair and backups that can change at run time.
type Policy struct {
	// RepairDelaySeconds is how long a storage node may be down before its
	// replicas are rebuilt elsewhere.
	RepairDelaySeconds int64 `json:"repair_delay_seconds"`
	// MaxMovesPerNode bounds the replicas that are moving to one node at a time.
	MaxMovesPerNode int64 `json:"max_moves_per_node"`
	// A partition splits above PartitionBytes of records or PartitionRequestsPerSecond.
	// Partitions take more nodes above 64 times the bytes, or the same requests, per node.
	PartitionBytes             int64 `json:"partition_bytes,omitempty"`
	PartitionRequestsPerSecond int64 `json:"partition_requests_per_second,omitempty"`
	// BackupIntervalSeconds is the period of scheduled backups; 0 disables them.
	BackupIntervalSeconds int64 `json:"backup_interval_seconds"`
	// BackupOffsetSeconds shifts the schedule from midnight UTC.
	BackupOffsetSeconds    int64 `json:"backup_offset_seconds"`
	BackupRetentionSeconds int64 `json:"backup_retention_seconds"`
	// BackupBytesPerSecond bounds each storage node's repository traffic.
	BackupBytesPerSecond int64 `json:"backup_bytes_per_second"`
	// BackupVerifyBytes is about how much the scheduled verifications read each day, and a manual rolling
	// one reads. Zero selects a thirtieth of the repository, and at least 64 GiB.
	BackupVerifyBytes int64 `json:"backup_verify_bytes,omitempty"`
	// ContinuousBackupSeconds is the period of restore points; 0 disables them. It needs cluster version 5. They cut what a
	// disaster loses from a day to a minute. An upgraded cluster has 0, because they add traffic to its repository; set it
	// once that has the capacity (journal/restore-points.md).
	ContinuousBackupSeconds int64 `json:"continuous_backup_seconds,omitempty"`
	// BackupStorageClass is that of new blob files in an S3 repository, or empty for its default. It needs cluster version 5.
	// A colder class costs less to keep. It is empty because classes differ between providers, and charge for a restore; set it
	// if large objects dominate the price (journal/capacity-measurements.md).
	BackupStorageClass string `json:"backup_storage_class,omitempty"`
	// BackupRepository is empty unless SetBackupRepository has replaced the one of `init`.
	BackupRepository string `json:"backup_repository,omitempty"`
	// PreferredZone is empty unless SetPreferredZone has named one. Leaders in that zone save its clients a round trip between zones.
	// It is empty because that zone then has all leaders' load; set it if zones are distant and most clients are in one (journal/round-trips.md).
	PreferredZone string `json:"preferred_zone,omitempty"`
	// BucketDefaults is changed through SetBucketDefaults.
	BucketDefaults BucketDefaultsState `json:"bucket_defaults,omitzero"`
}
