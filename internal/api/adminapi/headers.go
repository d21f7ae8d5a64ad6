package adminapi

// IdempotencyKeyHeader names the header whose value is the same in every attempt of one
// request, and in no other request. The cluster applies at most one of those attempts.
const IdempotencyKeyHeader = "idempotency-key"

// ErasureDelayHeader carries ErasuresRequest.Delay, as a duration such as 720h. It is a header
// because gateways of release 0.4.0 refuse an unknown member of the body.
const ErasureDelayHeader = "shredstore-erasure-delay"

// OutOfOrderCode is the error code of an attempt that reached a gateway, or was signed, before a conflicting
// request that has been applied. The next attempt should be signed no earlier than the Date header.
const OutOfOrderCode = "RequestOutOfOrder"
