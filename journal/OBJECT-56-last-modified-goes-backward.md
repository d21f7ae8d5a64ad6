# OBJECT-56: `Last-Modified` went backward (open)

- **Found by** an independent tester of clients. After a storage outage of 6 s, a version was dated 4 s before the one that it replaced, and `If-Modified-Since` got 304. A gateway whose clock was ahead had the same effect.
- **Cause:** the gateway dates a version before the commit. A conditional or versioned write commits against the revision that it read before that. A plain PUT reads nothing, so its commit could wait and then replace a later one.
- **Test:** its case in test/knownissues, which uses a fast gateway.
- **Attempt, undone:** a plain write carried a commit deadline 1 to 2 s after its time. The leader refused it later than that, and the gateway dated it again, with a doubled limit for two retries.
  The tester's outage script passed. But on a saturated link every queued PUT was refused and sent again: an independent tester of the fix got 113 successes and 1,176 503s, against 2,444 and none without it.
  That is worse than the bug. It also did nothing about a gateway whose clock is ahead.
- **Rejected:** raising the time to that of the replaced version. It needs a read for each PUT, and an equal time still gets 304. Adding a second instead lets a busy object's time run ahead without bound. Dating by the cluster time alone would expire objects early when that is behind, and a delayed reading would set it back on a right clock. A time from the leader would have to be stored outside the encrypted summary.
