# K68, K70: packet loss was detected late, and its verdict ended early

**Found by** repeating `TestLossyStorageNodeHandsOver` (6 failures in 220) and `TestLossyGatewayIsRemoved` (1 in 249).

**Cause.**

1. Bursts of probes ended with the verdict. Steady probes meet too few losses to renew it, so leaderships returned during the fault.
2. A transfer needs three one-way trips over links that are stalled most of the time. It took up to 1.3 s.
3. Detection itself took up to 2.1 s.

**Fix.** A node whose verdict has outlasted its evidence gets frequent probes with bursts, as one in doubt does. A slow node whose peers' answers stall steps down. A burst has ten probes instead of five.

| Variant, added in turn | Runs | Last request over 100 ms, median and p90, in ms after the onset |
|---|---|---|
| Before | 60 | 1,538; 2,018 |
| [K69's check of the route](K69-request-at-a-former-leader.md) | 80 | 1,418; 2,078 |
| Stepping down | 100 | 1,358; 1,878 |
| Correcting the sample of a pending probe once it is answered (dropped) | 100 | 1,418; 1,918 |
| Ten probes in a burst | 100 | 1,318; 1,798 |

**Test.** `TestVerdictLastsAsLongAsThePacketLoss` and `TestNodeThatLosesPacketsFindsItsPeersDelayed`. The scenarios are unchanged.

**Still open.** `TestLossyStorageNodeHandsOver` failed 1 of 500 runs. The verdict came after 2.25 s, and one gateway's connection had lost the same segment three times, which delayed its vote and its requests by 1.4 s.
Counting one gateway's and one peer's vote together would be quicker, but a delayed zone could then blame a healthy node, so it was not built. `TestLossyGatewayIsRemoved` passed 272 of 272 runs.

**Cost.** Up to 100 probes a second from each of at most 31 probers, while a node is in doubt or recovering.
