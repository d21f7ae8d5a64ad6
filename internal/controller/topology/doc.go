// Package topology is the controller's replicated record of nodes and
// partitions, and the planner that changes it. It is deterministic and performs
// no I/O.
//
// # Partitions
//
// In "shredstore partition list", a range is two hexadecimal prefixes of storage IDs; the last range has no end. The
// size counts records and their index entries, but no blob in a volume. It comes from the last reclamation pass, and
// is - for an empty partition and briefly after a split. The rates are averages over about 30 s.
//
// # When a partition splits
//
// A partition splits for these causes:
//
//   - Size: "policy --partition-bytes", 4 GiB. Divided by: bytes.
//   - Load, observed for 10 s: "policy --partition-requests-per-second", 20,000. Divided by: requests.
//   - Too coarse to balance. Every such partition splits when three or more nodes join the set. Otherwise only those
//     of the heaviest nodes split, once no move runs and a node is 8% from the mean in bytes or 18% in load. With
//     three zones, the mean is that of its zone: a thirteenth of a node's bytes, or twice that share of its load.
//     Divided by: whichever is larger.
//   - "shredstore partition split ID". Divided by: bytes, or the middle of the range.
//
// A partition splits only while all its replicas are healthy, and not while it has chunk files of release 0.2.0. It
// does not split by itself if one user has fifteen sixteenths of its bytes or requests. Partitions never merge.
//
// # How many nodes hold partitions
//
// Small writes are cheapest on few, busy nodes, because those share each message and each sync among more writes. The
// controller therefore chooses a set of storage nodes for the partitions. The other nodes hold only blobs, and take
// over when a chosen one fails, is drained or runs out of space.
//
// By default, a node should carry at most:
//
//   - Requests: each write on all three replicas, each read on the leader: --partition-requests-per-second, and 5,000
//     for each core.
//   - Bytes of records: 64 times --partition-bytes, and a quarter of its disk.
//   - Replicas: 256.
//
// The set grows in threes as soon as one of these is exceeded. It shrinks only after a whole day in which half of it
// would have been enough. It is spread evenly over zones and hosts, and placement balances bytes and load within it. A
// node started with --blobs-only is never in it.
//
// A new cluster starts with 12 partitions on three nodes, and as many again for every further 60 of "init
// --storage-nodes". A cluster that was created with --partitions, or by release 0.2.0, starts with all its nodes in
// the set.
package topology
