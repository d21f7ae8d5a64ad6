// Package seal protects the root of the key tree. The root is split into Shamir
// shares, each encrypted with HPKE to one member's seal key, and a member keeps
// its seal keys in a Store: the only state in the system that must be erasable.
//
// # Slot format
//
// Both stores have four slots. Slots 0 and 1 alternate in holding the identity; the one with the larger write count is
// current. Slots 2 and 3 hold the seal keys. Integers are big-endian.
//
//	Offset  Bytes  Identity                                         Seal key
//	0       1      1, or 2 while a former medium may hold the keys  1
//	1       1      1 if the slot holds a key                        The same
//	2       8      The store's write count                          The same
//	10      8      See below                                        Size of the last applied checkpoint
//	18      32     Cluster ID, padded with zeros                    Root hash of that checkpoint
//	50      32     Ed25519 seed                                     ML-KEM-768 + X25519 HPKE seed
//	82      14     Truncated SHA-256 of bytes 0 to 81               The same
//
// At offset 10, an identity has the last mirror generation that was relied on (5 bytes), the longest gateway lease
// above the default in minutes (1), and the incarnation (2).
//
// A slot with a wrong checksum may hold most of a key, as after a torn write, so the node signs nothing until it has
// overwritten that slot.
//
// A file store is the 16 KiB file seal-store. Each slot starts a 4 KiB block, and is overwritten in place and synced.
//
// # TPM store
//
// The store uses the four NV indexes `0x01B53300` to `0x01B53303`, of 96 bytes each, so one TPM serves one key node.
// They are in the range that the TCG assigns to the TPM's owner; a node refuses to start if another program has
// defined one of them. A store that release 0.5.0 or earlier created stays at `0x01353300` to `0x01353303`, in the
// manufacturer's range. The first start defines them, which requires that the owner hierarchy has no password at that
// time. Clearing the TPM destroys the store, unless the node is running and rewrites it.
//
// A command that the TPM defers (`TPM_RC_NV_RATE`, `NV_UNAVAILABLE`, `RETRY`, `YIELDED`, `TESTING`) is retried with
// backoff for about five seconds, then reported and tried again later. The node does not cosign until the write
// succeeds.
//
// The indexes have no password, because one kept on a disk would be lost with that disk. Commands are not encrypted on
// the TPM's bus. A seal round makes two writes. A TPM behind a socket is recorded as swtpm, which does not count as a
// TPM.
//
// # Read-back
//
// A running node reads its store back from the medium at least twice a second, after every write, before it destroys a
// key or cosigns, and when it stops. `status`, `node safe-to-stop` and `shredstore_key_root_share_margin` count a
// store only if it is confirmed and was read in the last few seconds, and its node has caught up.
//
// The node reacts to each finding as follows.
//
//   - A damaged slot, a truncated file or a cleared TPM: Rewrites it from memory.
//   - The file or its directory is deleted: Writes a new file, if that is on the same file system, and overwrites the
//     deleted one through its open descriptor.
//   - The file is moved, unmounted, read-only or covered by a mount; another TPM answers; a read or write fails or
//     times out: Cosigns nothing, writes no copy, and reports the problem in `status`. It still votes and gives its
//     share from memory.
//   - At start, one flipped bit in a slot: Corrects it.
//   - At start, more damage in a slot: Keeps the slot and cosigns nothing, but still authenticates to the other key
//     nodes. It overwrites the slot once it holds the key to its current share, or is replaced.
//
// An operation on a store times out after 2 minutes, or on a TPM after 15 s in which the data directory's disk was
// responsive. A pause of the node does not count.
package seal
