package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// MethodRequestTakeover takes a TakeoverRequest as JSON. A gateway sends it to a follower. Release 0.4.0 lacks it.
const MethodRequestTakeover = wire.AgentMethodBase + 32

// TakeoverRequest asks a follower to replace Leader, which the caller cannot reach.
type TakeoverRequest struct {
	Partition wire.PartitionID `json:"partition"`
	Leader    wire.NodeID      `json:"leader"`
}
