package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// MethodFetchDefaultsGeneration has an empty request. The storage node asks the controller for the generation of the
// default lifecycle rules, and returns it as a uvarint. It needs wire.ClusterVersion4.
const MethodFetchDefaultsGeneration = wire.AgentMethodBase + 34
