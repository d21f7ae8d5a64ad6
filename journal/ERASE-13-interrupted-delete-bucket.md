# ERASE-13: a DeleteBucket that got 503 blocked all writes

**Found by** two independent testers of the key service.

**Symptom.** After an outage of the key nodes, each write got 503 until the DeleteBucket was repeated. After a restore the repetition got 409, so nothing could reopen the bucket.

**Cause.** The closure in the bucket's configuration could be removed only after a cancellation, because the request to the key service might still arrive. Without a schedule there was nothing to cancel.

**Fix.** A write that finds a closure older than 10 s sends `AbortClosure` to the key service. Unless the erasure is scheduled, that makes it refuse the closure's number for good, and the write reopens the bucket. The key service's log orders the two commands, so the timeout is no part of the safety argument.

**Test.** `TestInterruptedDeleteBucketReopens` in test/gateway, and `TestAbortClosureRefusesOnlyLateDeletions` in internal/keyservice/state.

**Cost.** A new RPC and replicated command, which need cluster version 4.

Completing the deletion instead was rejected: it would erase a user whose objects had been restored meanwhile.
