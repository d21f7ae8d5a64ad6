// Package pki issues and checks the certificates with which nodes
// authenticate each other, and the join tokens that obtain them.
//
// # Authentication
//
// Each node generates its TLS key in memory at each start. The key leader issues a 30-day certificate for it, which
// the node renews every 12 hours. A node proves itself to the key leader as follows.
//
//   - Key node: Its seal store's signing key.
//   - Storage node: An identity key in the file `credentials` in its data directory, which its token registered.
//   - Gateway: Its current certificate, or else its token.
//
// A node signs its request with a key derived from the token. The cluster stores only the public key, and the token
// never crosses the network.
//
// The authority is a chain of generations, each signed by the one before. Generation 0 is the key in the `key.token`
// from `init`. The key leader derives the later ones from a key under the root, so no disk holds them. Only the two
// newest generations are accepted, and a new cluster starts at generation 2. A rotation adds two, 15 s apart. Every
// handshake carries the chain, so a node learns of new generations from any peer. It then renews its certificate, and
// closes connections whose certificates it no longer accepts. Nodes with a disk save the chain.
//
// Each certificate lists the signing keys of the replaced key nodes, and its holder refuses their certificates. A node
// asks every 3 s whether that list has grown, and then renews.
//
// Key nodes among themselves need no authority, root or clock. Each signs its TLS key with its seal store's signing
// key, and accepts the members that it knows. The handshake also carries the last 32 links of the signer chain, so a
// node that missed a replacement recognizes the new member. A key node that is not a member is a candidate, which can
// only ask to join, and only while its token is valid. A member that has lost its data directory trusts only the
// member set whose hash is in its seal store, and learns the authority from one of them. (A cluster without a key
// archive records no such hash, so there it trusts its token.)
//
// The first access key must reach the key nodes in `key.token`, which should hold no access key. So the token has only
// a salt, stored under the first 20 characters of the key's ID. The secret is derived from the salt and the rest of
// the ID, which each request carries. `access-key list` shows the short ID, and `access-key revoke` takes either.
//
// # The tokens from init
//
// `init` runs before the cluster has any key of its own, so its three tokens trust the key in `key.token`. The cluster
// stops accepting that key as soon as it is created. But somebody who has `key.token`, and controls key nodes'
// addresses, could still pose as another cluster to a gateway, an empty storage node or a new key node that starts
// with one of the three. That node would not join the real cluster, and would not reveal its token, but it would obey
// that cluster.
//
// Once `key.token` is revoked or has expired, the file `authority-CLUSTER_ID` in the backup repository names the
// cluster's own key. A node that can read it at its start joins no other cluster. One that cannot reach it logs a
// warning. If the file is damaged, a storage node or gateway refuses to start.
//
// Without that file, a gateway or storage node asks all key nodes of its token for up to 3 s, and exits if they
// present different clusters. So the other cluster must be the only one that answers.
package pki
