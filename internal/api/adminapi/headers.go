package adminapi

// IdempotencyKeyHeader names the header whose value is the same in every attempt of one
// request, and in no other request. The cluster applies at most one of those attempts.
const IdempotencyKeyHeader = "idempotency-key"

// ErasureDelayHeader carries ErasuresRequest.Delay, as a duration such as 720h. It is a header
// because gateways of release 0.4.0 refuse an unknown member of the body.
const ErasureDelayHeader = "shredstore-erasure-delay"

// OutOfOrderCode is the error code of an attempt that reached a gateway, or was signed, before a conflicting
// request that has been applied. The response has a MinSigningTimeHeader.
const OutOfOrderCode = "RequestOutOfOrder"

// MinSigningTimeHeader has a time in Unix seconds. An attempt that copies it from the previous
// response is ordered as if it was signed no earlier than that. SigV4 requires a signature for its prefix.
const MinSigningTimeHeader = "x-amz-shredstore-min-signing-time"

// PositionHeader has a log position in decimal. In a request it is one that the client has seen, or 0.
// In a response with OutdatedPositionCode it is the current one. SigV4 requires a signature for its prefix.
const PositionHeader = "x-amz-shredstore-position"

// OutdatedPositionCode is the error code of a request that conflicts with a change after its PositionHeader.
const OutdatedPositionCode = "PositionOutdated"

// UpgradeIncompleteCode is the error code of an attempt that needs a higher cluster version. That attempt changed nothing.
const UpgradeIncompleteCode = "UpgradeIncomplete"
