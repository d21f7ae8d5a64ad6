# KEY-17: writes were acknowledged while most seal stores were unreadable

- **Found by** an independent tester of the key service. Two of three stores were gone, and their keys were only in memory. A new user's note was acknowledged, and a crash lost it.
- **Cause:** the leader used the members' reports of failed read-backs only for `status`.
- **Fix:** while the stores that are not known to be unreadable or lost are no majority, the leader creates no user, and acknowledges no erasure request, schedule or hold. Its replies to lease renewals make gateways refuse S3 writes. Reads and `node confirm` go on.
- **Tests:** `TestNoCreationIsAcknowledgedWhileAMajorityOfStoresIsDetachedOrLost` in the simulation; `TestNoWriteIsAcknowledgedWhileMostSealStoresAreUnreadable` in test/keyservice.
- **Cost:** 503 for writes in that state. A gateway learns of it at its next renewal, and an upload that has begun still completes. A crash before the stores are repaired still loses all earlier data, as the loss of a majority of stores always does.

A tester of the fix found that an election forgot the crashed leader's lost store. A member that has not reported to the new leader now makes up for no failed store: at once if the last leader had told this node that it refused writes, and otherwise from 2 s after the election.
Tests: `TestUnreportedMemberDoesNotMakeUpForFailedStores` and `TestWritesStayRefusedAfterTheCrashOfALeaderWithoutASealStore`.
Cost: with one unreadable store of three, the loss of the leader stops writes even if its store is intact.
