// Package leases holds the leader's side of the gateways' leases and their revocation
// feed, and the lease under which the leader itself releases keys.
//
// # Gateway leases
//
// "shredstore policy --gateway-lease" sets the duration, from the default of 30 s up to an hour.
//
// Without a key majority, a gateway serves the users whose keys it has cached until its lease ends. Any other user
// gets 503 within 1 s, and nobody can sign up or be erased. A longer lease covers a longer outage, at this price:
//
//   - A gateway that is killed or cut off delays every receipt by the lease. So does a recovery, by the longest lease
//     that the cluster has ever had, rounded up to a minute.
//   - Such a gateway honours revoked access keys and ignores suspensions for that long, and the commands that make
//     those changes wait as long.
//
// No receipt relies on a shorter lease than one that can still run:
//
//  1. An increase takes effect once a majority of the seal stores has recorded it. A key service that has lost part
//     of its history learns it from them.
//  2. A decrease applies to new leases at once. The leader keeps waiting for the former duration until it has led for
//     that long since the change, and policy shows that duration meanwhile.
package leases
