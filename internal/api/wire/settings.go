package wire

import "cmp"

// ClusterSettings are fixed by `shredstore init` and known to every node.
type ClusterSettings struct {
	ClusterID ClusterID `json:"cluster_id"`
	// InitialVersion is the version at which the cluster was created, or zero
	// for ClusterVersion1.
	InitialVersion ClusterVersion `json:"initial_version,omitempty"`
	// Region is the SigV4 region that gateways report.
	Region string `json:"region"`
	// KeyNodes are the key nodes that create the cluster. Later members are
	// known only to the key service.
	KeyNodes []NamedAddress `json:"key_nodes"`
	// PartitionCount is the number of partitions that the cluster was created with.
	PartitionCount int `json:"partition_count"`
	// InitialRecordNodes is how many storage nodes hold those partitions, or zero for all.
	InitialRecordNodes int `json:"initial_record_nodes,omitempty"`
	// InitialStorageNodes is how many storage nodes must register before the
	// partitions are first placed.
	InitialStorageNodes int `json:"initial_storage_nodes"`
	// BackupRepository is a directory or an s3:// URL that receives data
	// backups and the key archive. Empty disables both.
	BackupRepository string `json:"backup_repository,omitempty"`
	// KeyArchive, if set, receives the key archive instead. It has the same form.
	KeyArchive string `json:"key_archive,omitempty"`
	// ContinuousBackupSeconds is the first value of that policy.
	ContinuousBackupSeconds int64 `json:"continuous_backup_seconds,omitempty"`
	// Versioning makes every bucket start with versioning enabled.
	Versioning bool `json:"versioning,omitempty"`
	// NoncurrentVersionDays is how long noncurrent versions are kept in buckets
	// that have no lifecycle rule. Zero keeps them.
	NoncurrentVersionDays int `json:"noncurrent_version_days,omitempty"`
}

// GetKeyArchive returns the location of the key archive, which is empty if there is none.
func (s ClusterSettings) GetKeyArchive() string { return cmp.Or(s.KeyArchive, s.BackupRepository) }

// NamedAddress is a node's name and the host:port at which peers reach it.
type NamedAddress struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// ID returns the node's ID.
func (n NamedAddress) ID() NodeID { return NewNodeID(n.Name) }
