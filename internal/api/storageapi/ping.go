package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// MethodPing has an empty request and reply, and waits in no partition's queue. Release 0.4.0 lacks it.
const MethodPing = wire.AgentMethodBase + 33
