package client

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
	// Lost volumes had every replica on a disk that was replaced or removed. They count as nothing else.
	Lost int `json:"lost"`
	// Incomplete volumes were rebuilt while a majority of their disks was missing, and may lack their latest chunks.
	Incomplete int `json:"incomplete"`
	// DamagedChunks counts the copies of chunks that failed a checksum and are not repaired yet.
	DamagedChunks uint64 `json:"damaged_chunks"`
	// StoredBytes counts one replica of each volume.
	StoredBytes uint64 `json:"stored_bytes"`
}

// DiskStatus describes one blob directory of a storage node.
type DiskStatus struct {
	Directory string `json:"directory"`
	// Problem is empty if the disk works.
	Problem        string `json:"problem,omitempty"`
	IsFull         bool   `json:"full,omitempty"`
	VolumeCount    int    `json:"volume_count"`
	UsedBytes      uint64 `json:"used_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
}
