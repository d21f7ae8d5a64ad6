# ERASE-12: A hold that had missed its partition kept nothing

Found by an independent tester of the key service. `hold set` got 503 while storage was down, and `hold list` showed the holds. Deletions that clients were retrying committed first when storage returned.

## Cause
Only the key leader's retry, once a second, brought the hold to the partition, and gateways knew nothing of it.

## Fix
When a partition does not take a hold, the leader commits `RestrictUsers`. Gateways then end the user's requests, and answer 503 until the hold is confirmed. Listings show `hold_pending`, and the error says pending. Restricting at every hold would abort the transfers of healthy users.

## Test
`TestGatewaysRestrictAUserWhoseHoldIsPending`. `TestHoldThatMissedItsPartitionKeepsTheFirstDeletion` runs the race on real processes, and can pass by chance without the fix.

## Cost
A new command and user state in cluster version 4. Reads of the user get 503 too. While a hold is shown as pending, a deletion during the first attempt of 5 s can still precede it. [The partition's own expiry](DISK-41-lost-hold.md) no longer can.

**Expected failure.** `TestKnownIssueDeletionPrecedesAListedHold` in test/simulation shows what remains.
