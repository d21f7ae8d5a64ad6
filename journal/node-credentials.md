# Revocable node credentials

## Problem

In 0.2.0 `key.token` held a 100-year authority key and the first admin key, the other tokens were derived from it, and the list of
removed nodes was only in memory. A removed key node's token read and erased every user, and a removed gateway's token enrolled under a new name.
The fix had to keep four things working with no operator: a cold start after any outage, a wiped data directory, autoscaled gateways and a recovery from the archive.

## Who issues certificates

| Option | Why not, or why |
|---|---|
| No authority: a replicated list of public keys | A gateway has a new key at each start, and every storage node would have to learn it before the first request. |
| Each key node issues with its signing key, and everyone follows the signer chain | A removed key node's disk plus the old part of the chain is a valid issuer to any storage node that missed the replacement. Such a node then obeys a false controller. One member's word cannot prove that it is current. |
| A random authority key, wrapped under the root | A recovery can lose the last rotation, after which storage nodes trust a key that nobody has. It needs a two-phase rotation that waits for the archive, and then a new cluster cannot start while its repository is down. |
| **Keys derived from the subject key and a generation number** | Chosen. Only a majority of seal stores yields them, and a recovered leader derives whatever generation its peers present. The cost: a rotation does not lock out someone who read a leader's memory. Such a reader has every user key anyway. |

Key nodes cannot use that authority among themselves, because they must talk before the root is open. They sign their TLS key with the seal store's key.

Trust spreads in the TLS handshake: the generations and the end of the signer chain travel as extra certificates. We first planned an RPC
that fetches them after a failed handshake, which needs an unverified connection and fails a request each time.

"Accept the two newest generations" replaced a list of states (next, current, retiring). It is monotonic and needs no signed revocation: a rotation is two steps,
a new cluster takes both at once, and an upgraded one takes the second when its old tokens are retired.

A new node's first handshake, both ends on one busy machine (`go test -bench FirstHandshake ./internal/crypto/pki`, one run of 100), took 2.5 ms at generation 0, 3.6 ms at
generation 2 and 95 ms at the limit of 256, where it verifies the whole chain.

## The first access key

SigV4 is symmetric, so the secret in `admin.env` must reach the cluster, and `init` can talk to the cluster only through the tokens.

- Shares of the secret in the three tokens: one host that runs all three roles has the key.
- A hash in the token, and the client sends the secret at first use: other SigV4 clients would not, and the CLI would send a secret to whichever endpoint refused it.
- **A salt in the token and the rest in the key's ID.** Chosen: no new state or call, and every client works. The ID becomes sensitive for as long as a copy of `key.token` exists.

`dev` passes its key in a file of its own, so that the key that tests and examples use has an ordinary ID.

## What cannot be fixed

When the cluster is created it knows nothing that a holder of `key.token` does not, and a gateway with an unchanging token file has no memory. So that
holder can always start another chain from generation 0 for a node with a token from `init`. What we could do is make this useless against the real cluster:
the token signs and is never sent, a node on another chain cannot connect to real nodes, and a certificate from generation 0 is refused even when it is offered.
Without that last rule a false key node could give a gateway its own access keys and then let it join the real cluster. A key node with a wiped data directory has a share to lose, so
it trusts only the member set that its seal store has pinned for the key archive, until one of those members has shown it the chain. Tokens from `token create` carry the chain.

## Mistakes

- A member did not reconnect to other key nodes after it got its certificate, since they knew its signing key. One with a wiped data directory does not, and treated the
  connection as unenrolled until its 60 s timeout. The test passed, in 68 s instead of 6.
- A hash of generation 1 in the seal store first protected wiped key nodes. The key archive took the same 16 spare bytes for its pin of the member set, and no restarted key node got
  a certificate. That pin now serves both, and is better: a wiped node needs no peer with an open root.
- Retiring the old tokens within 3 s of the version's rise locked out every storage node, because none had registered its identity key yet. A valid certificate now registers the first one.
- Revoking the only gateway token, followed by a power cut, left no gateway and so no way to create a token. (Found by reading.) The key nodes' majority can therefore also issue a gateway token.
- Verifying only the new links of a presented signer chain, from the verifier's own member set, would accept an old link again if the same majority signed it. The whole chain is verified.

## The cluster version

The first version checked a node's release in two controller calls. An old gateway could still get a lease and an old key node could vote. The version is now
negotiated with ALPN and checked once, in the transport.

## Certificates that outlived their source

A table of every credential against every RPC and route (`test/credentials`) found no wrong role or permission. It found two
certificates that lasted 30 days although the credential behind them had ended:

- A candidate's certificate outlived its key token. After `token revoke` it still replaced a member. The certificate now names
  the token, and the leader checks that token at each request to join. A shorter certificate would not have covered a revocation.
- A member's certificate outlived a replacement under the same name, which `node remove` cannot lock out. It kept the Raft and share RPCs.
  The certificate now names the signing key, and key nodes treat it as a candidate's without a token once another member has the name.

The first version of the second fix applied to every retired key. It was narrowed, because a member that is replaced under another name
votes until its removal, and a peer that lost its data directory meanwhile knows it only by its certificate. A rotation at each
replacement would also cover storage nodes, but a cluster has only 127 rotations.

## A replaced node that never returned

Binding certificates to seal stores broke one case, which `TestLostDisks` found in one run (seed 581220993). A node was replaced while it ran on empty mounts, and then got its
original disks back. It obtained a member's certificate just before the old store was retired, reset that store, and was refused for lack of a token, which it never
presented because its own stale state still accepted the certificate. A node now renews a certificate that names another signing key than its store's.

## A damaged slot that blocked authentication

`TestDiskErrors` (seed 3204712775) truncated a seal store inside its signing key, and the node never rejoined. The proof in the handshake used `Store.Sign`, which fails
while a damaged slot may hold a key. A node erases that slot only as a member or on the leader's order, and both need the proof. Release 0.3.0 has the same code.
The log suggested that the node took itself for the leader, but that was only the random choice of the next key node after each refusal.

Erasing the slot at the start was rejected, because it may hold most of a key that a recovery needs. The proof now uses `Store.SignCertificate`, which ignores damaged slots
and accepts only a DER sequence, so it cannot produce a cosignature. `Store.Sign` keeps its guard.
