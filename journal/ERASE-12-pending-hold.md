# ERASE-12: A hold that had missed its partition kept nothing

Found by an independent tester of the key service. `hold set` got 503 while storage was down, and `hold list` showed the holds. Deletions that clients were retrying committed first when storage returned.

## Cause
Only the key leader's retry, once a second, brought the hold to the partition, and gateways knew nothing of it.

## Fix
When a partition does not take a hold, the leader commits `RestrictUsers`. Gateways then end the user's requests, and answer 503 until the hold is confirmed. Listings show `hold_pending`, and the error says pending. Restricting at every hold would abort the transfers of healthy users.

## Test
`TestGatewaysRestrictAUserWhoseHoldIsPending`. `TestHoldThatMissedItsPartitionKeepsTheFirstDeletion` runs the race on real processes, and can pass by chance without the fix.

## Cost
A new command and user state in cluster version 4. Reads of the user get 503 too. [The partition's own expiry](DISK-41-lost-hold.md) waits for a pending hold too.

## A hold that was listed during the first attempt

The leader restricted the user only after its first attempt of 5 s. Meanwhile schedules and events showed the hold, and a deletion that was sent afterwards destroyed the version.

**Fix.** Every reply that shows a pending hold first waits up to 1 s for the partition. It then commits `RestrictUsers` for all holds that are as old, and waits until each gateway has applied that or lost its lease.
A healthy partition confirms within milliseconds, so no transfer is aborted. The replies to a cancellation or release also called a pending hold confirmed, and no longer do.

**Test.** `TestNoDeletionPrecedesAHoldThatAReplyHasShown`.

**Cost.** The first such reply takes up to 1 s longer. If a gateway is cut off as well, those replies get 503 until its lease ends or the partition has the hold.
A deletion that overlaps the request for a hold can still come first, as with any two concurrent requests, but no reply has shown the hold by then.
