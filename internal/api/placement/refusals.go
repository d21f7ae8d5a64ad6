package placement

import "github.com/harbornote/shredstore/internal/api/wire"

// MethodCommitRefusal takes the wire.Refusal with which a gateway has refused the request of the call's
// wire.RequestIdentity. It stores that unless the request has an outcome, and returns whether an attempt
// was applied. A leader before release 0.7.0 lacks the method; every replica can apply its command.
const MethodCommitRefusal = wire.ControllerMethodBase + 96
