# K67: an overload of equal users had a p99 of 200 to 305 ms in one run of twelve

**Found by** repeating `TestTwiceTheCapacityOfDisksIsServedAtLowLatency`, which failed 5 of 143 runs.

**Cause.** A trace of every interval in 60 runs showed two, in the four runs above 200 ms:

1. A user's share was a quarter of the window and the queue. A trial shrinks the window from over 300 to 7, so each of 33 equal users exceeded it. The overload then began as a flood, which suspends the limit of the other users' wait for 2 s.
2. Three partitions share the disks, and get unequal windows. The smallest one refused over two requests for each completion, took that for a retry loop, and let requests wait 500 ms.

The earlier guess, that the allowed wait grows to 200 ms, was wrong: it stayed at 30 ms.

**Fix.** The share counts the active cost while that exceeds the window. A retry loop needs the excess of refusals in all overloaded queues together too.

**Test.** `TestEqualOwnersAreNotDominantInATrial` and `TestOneQueueOfAModerateOverloadSuspectsNoRetryLoop`. The scenario is unchanged, and passed 500 of 500 runs with a p99 of at most 168 ms.

**Cost.** A retry loop at one partition is recognized later while others have a milder overload.
