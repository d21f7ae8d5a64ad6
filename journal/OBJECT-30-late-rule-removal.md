# OBJECT-30: a slow DeleteBucketLifecycle brought back expired objects

Closed in 0.6.0 by [committed expiry](committed-expiry.md). What follows describes 0.5.0.

- **Found by** an independent tester of pauses and power loss. A gateway was paused for 2 s inside the request, and 13 of 112 objects that had expired meanwhile came back.
- **Cause:** the gateway dated the new rule generation before its commit. The old rule applied until the commit, but the times in between then counted as superseded.
- **Fix:** the partition's leader moves a new generation to the time of its proposal, and the controller does so for the defaults. Both take the earlier of their own and the
  cluster time. The tester's script then passed its 8 attempts.
- **Test:** `TestLateRuleChangeStartsItsGenerationAtTheProposal`.
- **Cost:** the leader reads the stored configuration for each change of it.
- **Still open:** an object comes back if its time falls between that proposal and its commit, and a read is served in between. The case in test/knownissues shows it in some runs,
  by pausing both followers over midnight.
- **Attempt:** a prototype made a leader's reads wait for its proposed changes of a configuration. It was not kept, because the object still came back in 3 of 3 runs without any pause:
  the removing gateway and the storage nodes were 1 s behind, which the product tolerates, another gateway was asked just after midnight, and the removal followed 0.4 s later.
  No change was in flight during the read, so no such wait can help. Whether it closes the pause's window is unknown: on the overloaded machine that case passed with and without it.
- **What a fix needs:** a 404 leaves no trace, and the generation's start is chosen by other clocks before the commit. Either each first read and listing of an expired version commits its
  deletion, and gets 503 without a writable majority; or a generation starts a clock tolerance after its proposal, the request waits that long, and reads, listings and the controller's
  history of the defaults wait for its commit. Both change the path of every read, and neither was built.
