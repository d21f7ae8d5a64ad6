# K60 and K61: what single gray faults still cost

**Found by** the review of [the handover backoff](flapping-at-full-size.md), and by [the runs with faults](faults-at-full-size.md).

## K60: a faulty leader kept its group during a backoff

**Cause.** The backoff did not tell how slow a leader was.

**Fix.** Each voter notes its round trip to a leader that leaves. A later leader ignores the backoff if its own round trip to a typical peer is 250 ms more than three times the longest of those that recovered.

**Test.** `TestFaultyKeyLeaderHandsOverDespiteBackoff`.

**Cost.** A group whose load grows that much moves once more.

**Open.** A leader that is slow only toward the gateways still waits, because their votes carry no latency. `TestKnownIssueKeyLeaderThatOnlyGatewaysFindFaultyKeepsItsBackoff` is expected to fail.
Stalls can also still remove four of six gateways behind one load balancer, since gateways do not know which of them share one.

## K61: open

A request in a gateway that is cut off from storage fails after 10 s. `TestKnownIssueRequestInACutOffGatewayFailsLate` is expected to fail.

**Attempt.** Ending the retries once the gateway is impaired made that 1.2 s in the simulation. It was not kept, because it also fails each request that now outlasts a cut of 1 to 10 s, and leaves the outcome of each such write unknown.

The refusals behind a delayed link may have been [K56](K56-K62-K64-admission.md), but a model of small queues with 100 ms added refused nothing before that fix either. Nothing was tried for the detection of packet loss.
