# OBJECT-48: a delayed report of a key node set the cluster time back

- **Found by** an independent tester of request histories. The links between the key nodes stalled for 1.9 s, and an object that had got 404 got 200. Every clock was right.
- **Cause:** the key leader dated a member's reported time by its arrival. [OBJECT-44](OBJECT-44-delayed-cluster-time.md) had covered only the two messages that are replies.
- **Fix:** if a report is between 100 ms and a minute behind the member's previous time, the leader continues that time, for up to 10 s.
- **Test:** `TestDelayedReportDoesNotSetAMembersClockBack` in internal/keyservice/membership, and the tester's script.
- **Cost:** a key node's step back by up to a minute is noticed 10 s later.
- **Limit:** a report is no reply, so the leader cannot measure its delay. A delay that lasts over 10 s, or affects a new leader's first report, still counts as a clock that is behind.
