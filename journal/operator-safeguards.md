# Safeguards for operators: STATUS-14, DISK-38, LOAD-14, stop approvals and refusals to start

## Critical domains (STATUS-14)

A zone or host is critical if the voters outside it are no majority. That also covers two of four key nodes, which "holds a majority" would miss. The controller takes the key nodes from its own group, so a scrape needs no call.
Nodes without `--zone` are in no zone: treating them as one would alert on every cluster that uses hosts alone. Volumes keep their own count, `in_too_few_zones`, which says nothing while the cluster has too few zones.

## Forced removal (DISK-38)

The command asks only if the node is running. Asking always would break the documented recovery scripts, which remove lost nodes. `status` shows a killed node as up for 4 s, so the decision uses a fresh observation.
[K51](K51-stop-approval-ends-early.md) later gave `POST nodes/remove` a confirmation too.

## Listeners (LOAD-14)

A limit that makes new connections wait would let a leaking health checker lock out the scraper. `connlimit.Set` closes the least recently used connection instead. The node port had a timeout for the handshake, but no limit, and uses the same set until a peer shows a member's certificate.

## Stop approvals

| Question | Option | Result |
|---|---|---|
| Where | In the leader's memory | Rejected. Restarting a key node often changes the leader, which is when the lease matters. |
| | In the controller's log | Chosen |
| Expiry | A wall time | Rejected, because leaders' clocks may differ. |
| | 60 s on the leader's monotonic clock, restarted by a new leader | Chosen |
| Early end | None | Rejected. A rolling restart of 600 nodes could wait for 10 hours. |
| | The node reports another process ID, before the next caller's observation begins | Chosen |

A node that was still running 60 s after its approval counted as up again, until [K51](K51-stop-approval-ends-early.md). Keys without `admin` lease nothing, or an auditor could block every restart. Tests that only ask whether replicas have caught up now pass `--check-only`.

## Refusals to start

| Failure | Now | Why not more |
|---|---|---|
| Core dumps cannot be disabled | The process makes itself undumpable, or else exits. | A read-only `/proc` must keep working. |
| The authority file is damaged or foreign | A storage node or gateway exits. | Key nodes rewrite the file, and issue the tokens that replace it. |
| The repository is unreachable | A warning | Gateways need no access to it, and an outage must not keep nodes from restarting. |
| The start marker's path is accessible, but a write fails | The key node exits. | |
| Its path is not accessible | A warning | A read-only token directory is documented. Such a host already refuses to create the cluster without other evidence. |
