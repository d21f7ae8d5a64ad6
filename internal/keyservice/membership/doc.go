// Package membership decides who is a key node: how a cluster starts, whether a starting
// node may use its data directory and seal store, and when a member is replaced.
//
// # Creating the cluster
//
// The first start needs every key node named in init, each with an unused seal store. They exchange public keys, and
// those members become the trust file. A used seal store never takes part in creating a cluster, so empty data
// directories cannot replace an existing cluster with a new one.
//
// Empty mounts on every key node look like a first start, so a node also refuses to create the cluster if any of these
// holds:
//
//   - The backup repository has a key archive of this cluster, or cannot be listed.
//   - Its start marker names this cluster. A key node writes that file once it serves: key.token.used beside its
//     token file, or --start-marker, which the systemd unit sets. If its path is accessible but a write fails, as on
//     a full disk, the node does not start.
//   - The start marker cannot be written or is on tmpfs, and the archive's location does not show that the cluster is
//     new. A bucket without an archive shows that. So does the directory that init saw at that path, so mount it
//     first. If init saw none, "key-service confirm-archive" accepts one.
//   - init ran more than 7 days ago. For a cluster that never started, run init again.
//
// # Old, empty and corrupt disks
//
// A key node repairs itself as long as a majority of the members serves. Its log says what it found.
//
//   - Empty or corrupt data directory. Evidence: checksums on every read, and a full read about twice a day. The node
//     then joins as a learner with a new replica ID, receives a snapshot, and is promoted. It keeps its seal store
//     and identity.
//   - Data directory older than it was. Evidence: its seal store has seen a later checkpoint, a peer has recorded a
//     later log position (saved every second), or the leader knows of entries that it lacks. The node then does the
//     same.
//   - Empty seal store, or one that lacks its published key. Evidence: comparison with the data directory and with
//     the leader's state. The node then is replaced by a new member of the same name, as below, after a confirmation
//     unless its data directory is empty too.
//   - Seal store or data directory of another node or cluster. Evidence: their identities. The node then refuses it
//     and changes nothing.
//
// Without a quorum the node waits and destroys nothing, so a wrong mount is fixed by mounting the right one. The old
// replica stays in the data directory until the new one votes, so leave room for two.
//
// A copy of the data directories from before a receipt does not start: the members that cosigned log "the data
// directory is an old copy", and the rest are no majority. The current directories still work afterwards.
//
// # Replacing a key node
//
// docs/operations/membership.md has the operator's procedure. A node with an empty seal store needs a key token that
// has not expired, and either a confirmation of its name or --replaces. The protocol has these steps:
//
//  1. The leader accepts one replacement at a time, and only while a majority of members, not counting the outgoing
//     one, is reachable with its shares.
//  2. The new member set becomes an entry of the receipt log. The new node joins as a learner, and epochs are
//     encrypted to it in place of the old one.
//  3. A seal round starts at once. When a majority of the old set has cosigned, those cosignatures become a link of
//     the signer chain. The old node may be one of them after destroying all its seal keys, but it attests no
//     erasure.
//  4. The new node is promoted once it has caught up, and then the old voter is removed. An old voter that is down or
//     lagging at that time is removed just before the promotion.
//  5. The old node destroys its signing key and stays idle. If it was down, it does so when it returns; if it never
//     does, destroy its seal store, which status lists as abandoned.
//
// If the new node fails midway, replace it in turn. If it may have received a share before step 3 ended, status lists
// its store as abandoned, and the old node's cosignature counts only after you destroy that store and run "node
// confirm --destroyed NAME".
package membership
