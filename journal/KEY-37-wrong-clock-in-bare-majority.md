# KEY-37: one wrong clock in a bare majority decided the time

[The interval](cluster-time-interval.md) has replaced the first fix below, and closed what that left open.

- **Found by** an independent tester of clients, in three forms. With one key node paused, a slow clock set the cluster time back, so expired objects returned and restored ones expired early. During an election, a fast clock postponed `erase --after 1h` by 20 days, and a slow one backdated receipts by 3 days.
- **Cause:** with reports from a bare majority, the agreed time is the whole range of its clocks. The cluster time took the lower bound, and delays started at the upper one. Only timestamps continued the last agreed time (KEY-19), and that lasted one term.
- **Fix:** every key node keeps the last agreed time on its monotonic clock. Reports and their replies carry it, so it survives elections and restarts of single nodes. Within the range, it gives the cluster time and the timestamps. A request that starts a delay gets 503 if the upper bound is over 15 minutes later. A new leader that cannot confirm its time waits for reports before it dates an erasure, until 2 s after its election. Due erasures still start by the lower bound.
- **Tests:** `TestOneWrongClockInANewBareMajorityDecidesNoTime` in the simulation, `TestClusterClockContinuesTheLastAgreedTime`, `TestOneFastClockInABareMajorityStartsNoDelay`, and the tester's scripts.
- **A test changed:** the wait moved one simulated request past its due time during an archive outage. `TestCancellationOrHoldThatRacesTheStartHasOneOutcome` took the documented 503 for a violation. It now repeats such a request if it was due.
- **Cost:** one field in reports and their replies, and those 503s. A clock that is less than 15 minutes ahead can still add its offset to a delay. The continued time runs 0.1% slow, so that it is never ahead. If there is none and the clocks differ by over a minute, the key service reports no cluster time.
- **Regressions,** found by an independent tester of the fix: that limit was first 10 s, so 15 s of skew after a restart gave 503s. At 15 minutes, another tester read an expired object again (`TestBareMajorityHasAClusterTimeAfterARestartOnlyIfItsClocksAreClose`). The other is [KEY-38](KEY-38-wrong-time-outlasts-correction.md).
- **Rejected:** starting a delay at the continued time. If most clocks had been slow and were then corrected, the erasure would start early.
- **Open:** after a restart of all key nodes there is no last agreed time, and two different clocks do not show which is right. A majority must suffice for an erasure, so the request gets the earliest time, as in KEY-19. A stored time would be only a lower bound, since nothing measures the outage.

## Backdated requests counted as overdue

- **Cause:** a request that the open part had backdated by 12 hours was overdue at once. After 30 s the leader stopped waiting for its fence and for the key archive.
- **Fix:** if the request's time is unconfirmed and the majority's upper bound is over 15 minutes later, the command carries that bound, and the state keeps the largest. Until 12 hours after it, a leader must itself have waited 12 hours on its monotonic clock. So a slow clock shortens no wait, and a fast one postpones it by no more than 12 hours of one term.
- **Tests:** `TestBackdatedErasureSkipsNoFence` in the simulation, `TestBackdatedErasureWaitsForTheArchiveUntilItIsCertainlyOverdue`.
- **Cost:** one optional field in the command and the state, at cluster version 4. Meanwhile older erasures that are blocked wait longer too, and each election restarts the wait.
- **Regression,** found by an independent tester: the bound never fell, so a clock that was once a year ahead prolonged that wait for a year. The next request now drops it once every erasure has its receipt (`TestBoundOfABackdatedRequestLastsOnlyUntilEveryErasureHasItsReceipt`).
- **Remains:** a leader that has no majority's reports 2 s after its election has no upper bound.
