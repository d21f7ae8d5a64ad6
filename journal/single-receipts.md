# Single reads of receipts

**Problem.** `GET erasures/USER` on 64 connections gave 3,200 answers a second with a nearly idle key leader.

**Cause.** 3,200 is 64 in 20 ms. `gateCalls` started overlapping calls on boundaries of 20 ms, so that they would share a ReadIndex round. The receipts' slots, which were the first guess, were not the limit.

**Fix.** These reads start at once, since Raft already joins the reads that arrive during a round. A complete erasure is permanent, so it needs only the leader lease. Any other state is read again after a round.
A long poll that ends with its receipt therefore causes no round, and neither does a flood of reads of receipts. The limits on concurrent calls and on the cores that build receipts remain.

| Time for each call in the cluster simulation, ms | Before: 1 connection; 64 | After |
|---|---|---|
| A receipt | 0.93; **19.9** | 0.59; 0.73 |
| A user without an erasure | 0.87; **19.1** | 0.89; 1.13 |
| User states, schedules, salts, trust, checkpoints, publication, events and access keys | 0.9; 1.1 to 1.2 | The same |
| `POST erasures` of one erased user | 1.2; 19.3 | The same |

That is virtual time, in which work is free. On a busy machine a receipt cost the leader 130 µs, half of it in a slot, and a gateway 110 µs. So 8 cores, which have two slots, should reach about 30,000 a second (calculated).
`scripts/benchmark-scenarios.sh single-receipts` measures the rate, and `receipt-flood` the writes beside it.

**Not changed.** Erasure requests keep their boundaries, which bound the log syncs on a disk shared with data. One connection thus sends at most 50 a second while others overlap.

**Tests.** `TestConcurrentErasureReadsWaitForNoTimer` fails with the boundaries, and `TestDeposedLeaderReturnsOnlyIssuedReceipts` without the round.
