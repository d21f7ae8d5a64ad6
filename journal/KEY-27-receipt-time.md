# KEY-27: a receipt got the time of two wrong clocks

- **Found by** `TestPromisesHoldUnderClockSkew`, once, at a load average of 400. With two of five key nodes 20 days ahead, receipts were dated 20 days ahead.
- **Cause,** as in 0.4.0: each member cosigned with its own clock. If a round closes with a bare majority, the latest of their times dates the receipt.
- **Fix:** key nodes read each other's clocks in their probes, and keep the reading of a peer that is down. A member that is over 1 s ahead of a majority probes again, since all clocks may have stepped, and then cosigns with the majority's time.
- **Tests:** `TestReceiptHasTheTimeOfAMajorityThatDidNotSign`, `TestOnlyAMajorityOfClocksLowersTheSigningTime`.
- **A missed trigger:** an independent tester set the leader's clock 10 minutes ahead, and got a receipt that completed before its request. The leader now dates requests by the majority once it is 10 s ahead (`TestLeaderWhoseClockIsAheadDoesNotDateTheRequest`).
- **Cost:** one field in the probes. A member whose clock is ahead cosigns one round trip later, or 1 s later if a peer hangs.
- **Rejected:** a time from the leader would let one node date every cosignature. Waiting for all members would stop receipts while one is down.
- **Limit:** a node must have heard from a majority with right clocks since it started. One that knows only its own time and an earlier one cannot tell which is wrong.
