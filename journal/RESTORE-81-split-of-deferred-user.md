# RESTORE-81: a split froze the recovery point of its idle half

**Found by** an independent tester of restores.

**Symptom.** After a split during a blob outage, the half without the deferred user reported a waiting object for good.

**Cause.** Both halves inherited the count and the time, which only a new delta reset.

**Fix.** Every round computes both from what it has omitted.

**Test.** `TestSplitLeavesNoDeferredObjectInTheOtherHalf`.

**Cost.** None.
