# `safe-to-stop` floods a large cluster with probes

**Found by** [the run at full size](full-size-0.7.0.md). An idle blob machine sent 1,500 TCP segments/s, and one under the load 15,000, although it served three photos a second. It used a quarter of a core for them.

**Cause.** Since [STATUS-2](STATUS-2-unverified-disks-and-gateways.md), each check makes every storage node write to its disks, and every gateway call every blob node: 27,000 calls at this size.
The promise checker asked seven times a second. By calculation that was 200,000 calls/s, half as many as the clients sent. In a gateway's profile they were nine tenths of the blocking calls.
A script that repeats the command for several nodes would do the same. My first guess, the transport's pings, was wrong: only connections with pending calls are pinged.

**Fix.** The controller's leader starts 10,000 probes/s at most, after a burst of 60,000. A check waits for its share before it observes anything, so its answer is as fresh as before.
One that cannot start before its deadline gets `SlowDown`. Probing only the peers of the stopping node was rejected, because the check of upload space depends on all disks.

**Test.** `TestStopChecksArePacedByTheirProbes`.
