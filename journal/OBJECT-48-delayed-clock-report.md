# OBJECT-48: a delayed report of a key node set the cluster time back

- **Found by** an independent tester of request histories. The links between the key nodes stalled for 1.9 s, and an object that had got 404 got 200. Every clock was right.
- **Cause:** the key leader dated a member's reported time by its arrival. [OBJECT-44](OBJECT-44-delayed-cluster-time.md) had covered only the two messages that are replies.
- **Fix:** the cluster time continues the last agreed one for as long as the leader's own clock, which has no delay, confirms it and the reports are at most 10 s behind. Erasures still start by the reported times.
- **Test:** `TestDelayedReportsDoNotSetTheClusterClockBack` in internal/keyservice/schedule. The tester's script passed 4 of 4 runs.
- **Cost:** if the other clocks really step back by up to 10 s and the leader's does not, the cluster time follows them by only 1 ms a second.
- **Wrong guess:** the first fix made the leader continue a member's previous time for 10 s. An independent tester of it started an erasure 41 s early after a correction of the clocks,
  and the script still failed in 7 of 13 runs, after elections. That fix was removed.
- **Remains,** as an independent tester of the second fix showed: with the leader's own clock 5 s behind, a stall still sets the time back. The README lists that under KEY-37, and the cost above under KEY-38. Neither has a case of its own.
