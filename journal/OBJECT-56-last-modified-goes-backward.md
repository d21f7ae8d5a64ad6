# OBJECT-56: `Last-Modified` went backward

- **Found by** an independent tester of clients. After a storage outage of 6 s, a version was dated 4 s before the one that it replaced, and `If-Modified-Since` got 304. A gateway whose clock was ahead had the same effect.
- **Cause:** the gateway dates a version before the commit. A conditional or versioned write commits against the revision that it read before that. A plain PUT reads nothing, so its commit could wait and then replace a later one.
- **Fix:** a plain write carries a commit deadline 1 to 2 s after its time. The leader refuses it later than that, and the gateway dates it again. The limit doubles for two retries and then ends, so a slow partition still accepts writes.
- **Tests:** `TestDelayedPutGetsANewTime`, `TestDelayLimitDoublesAndThenEnds`, and the tester's first script.
- **Cost:** 5 bytes in each such commit, and no round trip. A refused commit enters the log, so a write that waits over 1 to 2 s before its proposal is logged twice. It needs cluster version 4.
- **Wrong guess:** the first version treated this deadline like an expiry's, for which a leader fetches the cluster time if its own clock has passed it. With storage clocks 60 s ahead, the median PUT took 36 ms instead of 5. The leader now uses its last reading for a commit without conditions.
- **Open:** a gateway whose clock is ahead, and delays within the limit.
- **Rejected:** raising the time to that of the replaced version. It needs a read for each PUT, and an equal time still gets 304. Adding a second instead lets a busy object's time run ahead without bound. Dating by the cluster time alone would expire objects early when that is behind, and a delayed reading would set it back on a right clock. A time from the leader would have to be stored outside the encrypted summary.
