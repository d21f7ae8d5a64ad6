// Package keycache holds a gateway's user keys under a lease from the key
// service, and applies the revocation feed to them.
//
// Keys live outside the Go heap and are reachable only through a Handle, for
// the duration of a call that does no I/O. A revocation therefore never waits
// for a client or a storage node.
//
// Locks are taken in this order: lease, shard, then handle or revocation log.
//
// # Lease and revocations
//
// The gateway long-polls the key service. Each reply carries the users erased since the last one and may grant a
// lease, by default of 30 s, measured on CLOCK_BOOTTIME from when the request was sent. For each erased user the
// gateway, in order:
//
//  1. records the revocation, so that a key reply still in flight is discarded;
//  2. ends the user's requests and interrupts their uploads and downloads;
//  3. destroys the key and drops the user's cached listings.
//
// Only then does it extend the lease and send the next request, which is its confirmation. None of these steps waits
// for a client or a storage node: a request can reach the key only for the duration of one encryption or decryption,
// and wipes its derived key before that ends.
//
// Concurrent lookups share a request to the key leader, sent every 2 to 4 ms depending on the round trip. A request
// that is four round trips late is sent again, for at most one in 20. Lookups fail once the leader has answered none
// for 900 ms, or for three round trips if that is longer. A key reply carries the feed position at which it was read.
// The gateway remembers at least the last 32,768 revocations. It discards a reply whose user is among them, and
// repeats a lookup whose position is older than they are.
//
// A gateway without any key fails /readyz for 10 s once the lookups of 32 users in a row have failed.
//
// Once a lookup has found a user erased, the gateway refuses that user for 10 s without another lookup.
//
// A key reply also says whether the user is suspended or has a deleted bucket, and the feed evicts the key when either
// begins. While a cached key has that mark, each S3 request asks the key leader again, so a cancellation applies at
// once.
//
// The lease and the revocation are checked before each response and each 256 KiB of a download. Without a valid lease
// the gateway wipes every key and listing, fails /readyz, and answers 503. Access keys arrive with the lease, so a
// revoked one stops working within one lease even on a gateway that is cut off. The key is checked again after the
// body, after a long poll and during a download. A gateway whose list of keys is over 5 s old answers 503, not 403,
// for a key that it lacks.
//
// Keys live in memory that is wiped on eviction and excluded from core dumps. The cache holds no pointers, so its size
// adds no garbage collection work. --key-cache-users (default 4 million) bounds it, at about 250 bytes per key;
// eviction is by the CLOCK policy.
package keycache
