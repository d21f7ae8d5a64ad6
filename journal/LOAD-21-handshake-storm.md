# LOAD-21 (K58): after one pause, TLS handshakes kept HAProxy from serving anything

**Found by** a benchmark, and reproduced by an independent tester of capacity.

**Symptom.** At 450 reads/s with a timeout of 2 s, one pause of 3 s made every later request time out.

**Cause.** Each timeout costs a new connection. A thread accepts them faster than it runs their handshakes, and takes all handshakes in turn. Once a turn exceeds the clients' timeout, none ends in time.

| Option | Result, one thread, one run each |
|---|---|
| `backlog 256`, `backlog 64` | No read succeeded afterwards. The queue is inside HAProxy, not in the kernel. |
| `maxsslrate` | Not tried. A rate that one slow thread can serve would throttle a large balancer. |
| **Count each thread's unfinished handshakes** | Chosen. All reads succeeded again within 10 s of the pause's end. |

**Fix.** Two stick tables count a thread's accepted and established connections. While they differ by over 64, it resets new connections beyond 20 a second. That minimum keeps idle handshakes from locking everybody out.
An independent tester of the fix found that 70 silent connections kept a thread at that minimum until their timeout. Now the last 10 s must show the same excess, and TCP keepalive ends the connections of vanished clients.

**Test.** `TestHAProxyBoundsItsUnfinishedHandshakes`, and the tester's script.

**Cost.** A burst of over 64 new connections for each thread can get resets, which SDKs retry. The CPU cost of the two counters was not measured. Recovery takes longer than the 2 s that a gateway needs.
