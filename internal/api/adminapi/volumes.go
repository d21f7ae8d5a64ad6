package adminapi

// VolumeCounts summarizes the health of the volumes, which hold the bytes of large objects. A
// current replica is on a disk that has just passed a write, and agrees with the other replicas.
type VolumeCounts struct {
	Total int `json:"total"`
	// Open volumes receive new uploads.
	Open int `json:"open"`
	// UnderReplicated volumes have fewer current and undamaged replicas than they should.
	UnderReplicated int `json:"under_replicated"`
	// Unavailable volumes have no majority on working disks. Some of their chunks may be unreadable.
	Unavailable int `json:"unavailable"`
	// Moving volumes have a replica that is being copied to another disk, or removed from its old one.
	Moving int `json:"moving"`
	// Lost volumes had every replica on a disk that was replaced or removed, or that no longer has its files. They
	// count as nothing else, and only until no object refers to them.
	Lost int `json:"lost"`
	// Incomplete volumes were rebuilt while a majority of their disks was missing, and may lack their latest chunks.
	Incomplete int `json:"incomplete"`
	// IsLostCountPartial means that the search for lost volumes has not finished since the key service was recovered.
	IsLostCountPartial bool `json:"lost_count_partial,omitempty"`
	// InTooFewZones counts the volumes with several replicas in one zone although the cluster has enough zones.
	InTooFewZones int `json:"in_too_few_zones"`
	// RepairDeferred counts the volumes with two replicas that wait for the end of an outage of many nodes.
	RepairDeferred int `json:"repair_deferred"`
	// WithoutDestination counts the volumes that need a new replica, for which no other node has room.
	WithoutDestination int `json:"without_destination"`
	// AwaitingDisks counts the volumes that wait for a missing disk, until the repair delay ends or because no replica works.
	AwaitingDisks int `json:"awaiting_disks"`
	// RepairQueued counts the volumes whose new replica waits for the moves of other volumes.
	RepairQueued int `json:"repair_queued"`
	// Synchronizing counts the volumes on working disks with a replica that is loading, behind or damaged. Each
	// under-replicated volume is moving, or in one of the counts from RepairDeferred to this one.
	Synchronizing int `json:"synchronizing"`
	// DamagedChunks counts the copies of chunks that failed a checksum and are not repaired yet.
	DamagedChunks uint64 `json:"damaged_chunks"`
	// WithoutIntactReplica counts the volumes in which each working replica has a damaged chunk. Unless those differ, a chunk is unreadable.
	WithoutIntactReplica int `json:"without_intact_replica,omitempty"`
	// StoredBytes counts one replica of each volume.
	StoredBytes uint64 `json:"stored_bytes"`
}

// DiskStatus describes one blob directory of a storage node.
type DiskStatus struct {
	Directory string `json:"directory"`
	// State is NodeDraining or NodeDrained after a DiskDrainRequest, and otherwise empty.
	State NodeState `json:"state,omitempty"`
	// Problem is empty if the disk works.
	Problem        string `json:"problem,omitempty"`
	IsFull         bool   `json:"full,omitempty"`
	VolumeCount    int    `json:"volume_count"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	// FilesystemUsedBytes, unlike UsedBytes, includes other files and deleted chunks that the filesystem has not freed.
	FilesystemUsedBytes uint64 `json:"filesystem_used_bytes,omitempty"`
	// CopyProblem is the disk's last failure to copy from another replica within a minute, while volumes are synchronizing.
	CopyProblem string `json:"copy_problem,omitempty"`
	// StalledMove, unless empty, says why a move to the disk was cancelled within the last 10 minutes.
	StalledMove string `json:"stalled_move,omitempty"`
}
