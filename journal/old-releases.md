# Dropping release 0.2.0 from mixed clusters

Running beside 0.2.0 took a second blob writer, a second backup writer, a second enrollment and about thirty version checks. A restart of all nodes must still open a
cluster at version 1, so the question was how much of that such a cluster needs.

| Option | Result |
|---|---|
| Stay at version 1 until every node has reported the new release, as before | One dead storage node keeps the cluster there, and removing it needs a gateway. All of the code would have stayed. |
| Treat every cluster as at least version 2 from the start | The recovery of a 0.2.0 repository must read untagged files, which version 2 refuses on purpose. The key log must also replay under its own version. |
| Refuse 0.2.0 peers in the transport, and let the controller commit version 2 before it serves | Chosen. Other roles can enroll only after that, so they never see version 1. The key service keeps its checks. |

A node must refuse before it converts its files, when it has no certificate yet. The TLS handshake gives a peer's release through ALPN. It does not give the cluster
version, but any caller may ask for the certificate authority, which leaves generation 0 at version 2.

Release 0.3.0 has no RPC that reports an unfinished migration, except as the text of a refused split. So a key node does not check for one, and the old storage nodes
finish it beside new key nodes. Each storage node checks its own directory for chunk files instead.

Two handlers stay for gateways of 0.3.0 in clusters that 0.2.0 created. Such a gateway assumes version 1 at each start, so it may call the old enrollment, which now only
answers that it is stale, and the old erasure request.
