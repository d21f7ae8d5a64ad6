# OBJECT-30: a slow DeleteBucketLifecycle brought back expired objects

- **Found by** an independent tester of pauses and power loss. A gateway was paused for 2 s inside the request, and 13 of 112 objects that had expired meanwhile came back.
- **Cause:** the gateway dated the new rule generation before its commit. The old rule applied until the commit, but the times in between then counted as superseded.
- **Fix:** the partition's leader moves a new generation to the time of its proposal, and the controller does so for the defaults. Both take the earlier of their own and the
  cluster time. The tester's script then passed its 8 attempts.
- **Test:** `TestLateRuleChangeStartsItsGenerationAtTheProposal`.
- **Cost:** the leader reads the stored configuration for each change of it.
- **Still open:** an object comes back if its time falls between that proposal and its commit, and a read is served in between. The case in test/knownissues shows it in some runs,
  by pausing both followers over midnight. A fix must make reads wait for a proposed change of the user's configuration, also on a new leader; it was not attempted.
