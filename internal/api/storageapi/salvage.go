package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// A storage node with a retired store or a returned replica calls these methods on the others. They take and
// return JSON, and need wire.ClusterVersion6.
const (
	// MethodListLostValues scans the node's index for the records that a snapshot has carried without their payload.
	MethodListLostValues = wire.StorageMethodBase + 64 + iota
	// MethodSupplyLostValue takes one of those records with its payload.
	MethodSupplyLostValue
)
