# ERASE-15: The revoked `key.token` from `init` poses as the cluster (partly fixed)

- **Found by** a tester who reproduced the known issues. Key nodes with a copy of the revoked token ran on the real nodes' addresses. New storage nodes and a gateway with the tokens from `init` joined them, and wrote to the real repository for them.
- **Cause:** `init` runs before the cluster has a key of its own, so its tokens trust generation 0 of the authority, which is in `key.token`.
- **Fix:** once that token is revoked or has expired, the key leader writes generations 0 to 2 to the backup repository, and `token revoke` waits for that. A node with a token from `init` and no saved authority reads the file at its start, and then accepts no other cluster. This also covers the tokens of earlier releases.
- **Test:** `TestNewNodesRefuseAClusterFromTheRevokedKeyToken` in test/credentials.
- **Cost:** one file in the repository, which the leader reads once a minute. An unresponsive repository delays such a node's start by 5 s. While the leader cannot write the backup repository, the revocation of `key.token` takes effect but gets 503, even if a separate key archive is healthy. After it, so does a repeated revocation of any token.

An independent tester of the key archive found that 503 (after 31 s), which the HTTP reference did not state. The reference was corrected and the wait stays: a directory that the leader lacks may be mounted on a new node, which would find no file there and join the second cluster without a warning, after a 200. The leader keeps trying to write the file.

A later run repeated this with a separate key archive and no backup directory: 503 after 32 s with the token revoked, and 200 within 2 s once the directory was back. With `--backup-repository none` the first attempt got 200. The file goes to the location from `init`, the only one that new nodes know, even after `policy --backup-repository`; the backup guide now says so.

## What remains
A node that cannot read the repository, as most gateways cannot, still joins the second cluster, after a warning in its log. So does any such node if the token's holder can also delete the file.

## Why no fix keeps the documented deployment

The deployment guide of 0.4.0 copies the three tokens from `init` to their hosts before any node has run. Nodes start in any order, a gateway may first start at any later time, and it needs no repository. Compare two histories of a new gateway:

1. Key nodes create the cluster from `key.token`. The gateway must join them.
2. That has happened elsewhere, and the token was revoked. Other key nodes create a cluster from a copy of it, on the same addresses. The gateway must refuse them.

The gateway has the same token and clock in both, and no state. The key nodes that it reaches run the same program on the same file and empty disks, so they send the same messages. The revocation has changed only the real cluster and its repository, which the gateway does not reach. Whatever rule it follows gives one answer for both, so either history 1 or history 2 goes wrong. The case in test/knownissues shows this: its second cluster is an ordinary first start.

A fix must therefore bring the gateway something that was made after the real cluster, which is a further step of the deployment.

| Design | Result |
|---|---|
| `init` issues no storage or gateway token | Tried: `Tokens.WriteFiles` in internal/node/create.go wrote only `key.token`. A script that starts a cluster as the guide of 0.4.0 says then got no ready cluster. `token create` needs a gateway, so the first one would need a new procedure too. Existing tokens would keep the weakness. |
| A node refuses to start without the repository, or its token expires | Refuses history 1 |
| `token revoke` rewrites the token files beside `key.token` | Misses the copies on other hosts |
| A node saves the authority beside its token file | Protects only hosts that have joined before, and the shipped systemd unit makes that directory read-only |
| A separate file creates the cluster | Moves the same power to that file |
| The first node signs the cluster's key with its token, and later ones require that signature | A node cannot know that it is not the first. Requiring the signature after 7 days refuses a first gateway on day 8, and leaves those days open. |

[Replacing the tokens from `init`](../docs/operations/credentials.md#the-tokens-from-init) is that further step, and closes the gap today.

## Asking every key node

A node joined whichever key node answered first. One retired host, which has `key.token` and its own address, could therefore take over new gateways while the real cluster ran.
The proof above does not cover that: the real key nodes are reachable, and can be asked.

A gateway or storage node that still trusts generation 0 now opens one handshake to each key node of its token, each with credentials of its own, and adopts the only authority that it sees within 3 s.

| Option | Result |
|---|---|
| Require a majority | Rejected. After key nodes have moved, few of the token's addresses answer, and a node may start before them. |
| A majority, or else the only authority seen | Built first, and replaced. A cluster with two of three addresses took over a gateway although a real key node had answered it. |
| Prefer the cluster that has revoked `key.token`, or the older one | Rejected. The other cluster can revoke it too, and chooses its own dates. |
| Refuse any disagreement | Chosen. A takeover gives away every request of the gateway's clients, whereas a refusal names the addresses and costs only time. |

**Cost:** a host that poses as a key node keeps such nodes from starting, until it is stopped or they get a token from `token create`. One silent address now delays their start by 3 s, even if the others agree.
**Test:** `TestNewNodeRefusesKeyNodesOfDifferentClusters` in test/credentials.

**Remains:** no real key node answers in those 3 s, as in the case in test/knownissues. That is history 2 above, so no rule can close it: the node has heard only from key nodes that an ordinary first start would have produced too.
Waiting longer does not help, because the other cluster can answer at any time at which the real one does not.
