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

That node knows only its token. The real cluster was created from `key.token` and nothing else, so a second one from the same file can prove everything that the first can. These ways out were considered, and not built:

- Refusing to start without the repository stops every gateway of the documented deployment, and so does an expiry of the tokens.
- Saving the authority beside the token file protects only hosts that have joined before, and the shipped systemd unit makes that directory read-only.
- A separate file for the creation of the cluster moves the same power to that file.
- `init` could issue no storage or gateway token. That closes the gap, but changes the procedure of every deployment. [Replacing the tokens from `init`](../docs/credentials.md#the-tokens-from-init) has the same effect today.
