# KEY-48: without the repository, a gateway could not restart and a key node could not be replaced

**Found by** an independent tester of the runbooks.

**Symptom.** Runbook 14 hung at the replacement of the lost site's key node. A gateway with a new limited token did not start.

**Cause.** The first use of a limited token waited for the repository alone. That was not all, as the first fix showed: a replacement also needs a seal round, which waits for the repository.

**Fix.** A token's use waits as a sign-up does, for the repository or two mirrors. Once the repository has stalled for 30 s, the round of an operator's replacement relies on two mirrors, unless an erasure is pending: that round would issue its receipt early. For that case runbook 14 now replaces the repository first.

**Test.** `TestKeyNodeIsReplacedWithoutTheRepository`, which also recovers from the mirrors afterwards, and `TestLimitedTokenIsUsedWithoutTheRepository`.

**Cost.** After such a replacement only the mirrors open, until the repository has caught up.
