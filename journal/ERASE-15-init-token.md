# ERASE-15: The revoked `key.token` from `init` poses as the cluster (not fixed)

Found by a tester who reproduced the known issues. Key nodes with a copy of the revoked token ran on the real nodes' addresses. New storage nodes and a gateway with the tokens from `init` joined them.

## Cause
`init` runs before the cluster has a key of its own, so its tokens trust generation 0 of the authority, which is in `key.token`.

## Why these tokens cannot be repaired
A node without state knows only its token. The real cluster was created from `key.token` and nothing else, so a second one that is created from the same file can prove everything that the first can. Only the real cluster knows of the revocation, and the node never reaches it.

- Saving the authority beside the token file would protect only hosts that have joined before, and only if that directory is writable. Under the shipped systemd unit it is not.
- Letting these tokens expire would stop every gateway that still restarts with one, which is the documented deployment.

## What would fix it
`init` must issue no storage or gateway token. They would come from the running cluster, and name its own key, as those from `token create` do. That needs a way to obtain the first gateway token without a gateway, and changes the procedure of every deployment. It was not attempted.
Until then, [replace the tokens from `init`](../docs/credentials.md#the-tokens-from-init).
