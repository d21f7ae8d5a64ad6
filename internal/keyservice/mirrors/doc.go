// Package mirrors chooses the storage nodes that mirror the key archive, and reaches their files.
//
// The leader writes the archive to `key-archive-mirror/` in the data directories of three storage nodes. They are the
// nodes of one partition, so they are spread over zones like its replicas. Each needs room for four times the key
// database, and a mirror leaves the last 1 GiB (or tenth) of its disk free. A mirror that is drained or has failed for
// a minute is replaced, and emptied when it returns. They move again if a partition spans more zones.
// `status` shows their addresses and problems.
//
// While the repository works, a sign-up and a seal round wait for it, and for two mirrors if they work. While it fails
// or is over 5 s behind, a sign-up needs two mirrors, and a seal round waits for the repository until an erasure is 12
// hours old, and then for two mirrors. If two mirrors fail too, other nodes replace them after 5 s to a minute,
// depending on the number of users. Until then a sign-up gets 503, the key of a user that a recovery could lose is
// withheld, and a seal round waits until an erasure is 20 hours old.
//
// While both work, the repository and the mirrors are written concurrently, and holds, schedules, cancellations and
// all else that waits for the archive also wait for two mirrors, for up to 2.5 s. A sign-up waits for them for up to
// 0.5 s; after that timeout, none does for 10 s. Before a change that they lack is acknowledged, a majority of the seal
// stores records a new generation, so that `recover` refuses the mirrors alone until they have caught up. The same
// follows the replacement of a mirror. If they lag
// twice within 10 s (with TPMs, an hour), it refuses them for that long, unless the leader sees the repository fail. File seal stores
// record a further generation for each change that the mirrors lack, which would wear out a TPM. All seal stores record
// one after the revocation of a token. `recover` refuses every copy from before a recorded generation.
//
// Before the first sign-up of an outage is acknowledged, a majority of the seal stores records the mirrors' current
// generation. `recover` then refuses to go on without two of those mirrors, until the repository has a later
// generation. The leader starts one when the repository works again, at the earliest 10 s (with TPMs, an hour) after
// the last.
//
// A replacement of a key node that an operator has started waits for the repository for 30 s, and then for two mirrors,
// unless an erasure is pending. Only the mirrors then open until the repository has caught up.
//
// # After a restart of key nodes
//
// A key node that has restarted may be on an old disk. If a voter does not answer, it therefore reads the end of the
// repository and the mirrors, and votes for no candidate that is behind them. A new leader serves at once if a majority
// of the voters has followed a verified leader since its start. Otherwise it reads the repository and asks every storage
// node for a mirror, for up to 4 s:
//
//   - The repository, or two mirrors, verify the state. After sign-ups during a repository outage, only two mirrors do.
//     If two mirrors were lagging, it takes all three. If all were, and the seal stores are TPMs, it takes the repository.
//   - With one mirror, the leader serves only the users that it knows, and starts no erasure. With no copy, it serves no gateway.
//   - A mirror with a command that the state lacks stops the key service, and is never deleted. The log names it. Recover
//     or, to give up its changes, delete its directory. `confirm-archive` is refused meanwhile.
//
// # Recovery
//
// `recover` reads the mirrors that the archive names from the running storage nodes, asks all other storage nodes if
// those do not suffice, and uses whichever copy reaches furthest. Otherwise it needs these flags on every host.
//
//   - The repository is unreachable, lost or damaged, or the mirrors have other addresses: `--mirror HOST:PORT`, a
//     storage node's `--advertise` address. One mirror names the others; if unsure, repeat the flag for each storage
//     node. Two must be intact, unless the repository can be listed and one reaches its last file. If the repository
//     hangs, also point `--key-archive` at an empty directory.
//   - A storage node is stopped, or has restarted since the key service failed, and so has no certificate: `--mirror
//     DIR`, the absolute path of a copy of its `key-archive-mirror/`.
//   - Two mirrors are gone for good: `--storage-lost`. Users that the repository lacks may be lost.
//
// Only the mirrors can show that a repository is an outdated copy. If `recover` has read fewer than two, the recovered
// key service therefore compares them first: it serves no gateway, writes no archive and advances no erasure until two
// of them have answered. If they are empty, it needs all storage nodes but one. Start those nodes. One on an empty
// disk counts only under its old name and address. No access key or join token works meanwhile, since it may have been
// revoked, so the reason is only in the nodes' logs. If those storage nodes will not return, recover again with
// `--storage-lost`. If a mirror has changes that the recovery lacked, the key service stops, and its log says `the
// last recovery read an outdated archive`. Recover again with that `--mirror`, which brings back its users, holds and
// erasure requests, and then mount the current repository or run `confirm-archive`.
//
// `--storage-lost` skips the comparison, and so does a gap or rollback that you accept.
package mirrors
