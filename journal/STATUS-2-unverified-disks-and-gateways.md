# STATUS-2: `safe-to-stop` counted an unreachable blob node, a hung blob disk and a stopping gateway

- **Found by** two independent testers, of blobs and of the operator's tools.
- **Symptom:** `safe-to-stop` said yes while another blob node accepted no connection, just after another blob disk hung, or while the only other gateway was in its `--drain-delay`. Uploads, or all requests, then failed.
- **Cause:** a heartbeat was enough. An idle blob disk reports a hang only after up to 7 s, and a gateway polls the controller until it exits.
- **Fix:** `safe-to-stop` and `node remove` call each node with blob disks, and count only the disks that complete a write which begins after that call. A gateway reports whether it fails
  `/readyz`, which also covers one without a key lease. The removal of a gateway now waits for fresh reports too.
  For `status`, the controller dials each such node every 10 s, and leaves out its disks after two failures. The repair planner sees none of this, so no repair starts sooner.
- **Tests:** `TestNodeIsNotSafeToStopJustAfterAnotherBlobDiskHangs`, `TestStoppingGatewayIsNotReliedOn`, `TestStatusNamesUnreachableBlobNode`.
- **Cost:** one RPC, one request field, and one TLS handshake for each blob node every 10 s; nothing replicated. The command waits up to 5 s for a node that sends heartbeats but does not answer. A 0.4.0 node counts on its heartbeats as before.
- **A missed trigger:** only the controller called, so a fault between a gateway and a blob node went unnoticed. `safe-to-stop` now asks each ready gateway that stays up to call every blob node on the lane
  of chunks, and counts no disk of a node that one of them fails to reach within 2 s. That costs one new RPC, which older gateways refuse and the controller then ignores.
  `TestNodeIsNotSafeToStopIfAGatewayCannotReachAnotherBlobNode` shows it. The links of gateways to nodes without blob disks are still not checked.
