# OBJECT-55: a paused gateway put back a bucket's removed lifecycle rule

- **Found by** an independent tester of clients. A rule timed out at a paused gateway, was set at another, and was removed. The gateway resumed, and the rule deleted a later write.
- **Cause:** the fixes of [ERASE-25](ERASE-25-late-delete-bucket.md) covered only admin requests and DeleteBucket.
- **Fix:** the same two checks. A change that lay in the socket for over 2 s is refused. The encrypted config keeps the latest arrival and signing time for each of versioning, lifecycle rules, CORS rules and tags, also of a request that changed nothing. An earlier attempt gets 503 `RequestOutOfOrder`, unless the setting already has its value. The commit is conditional on the config's revision, so a pause after the check changes nothing.
- **Tests:** `TestLateChangeOfABucketSettingUndoesNoLaterOne`, `TestSettingChangesAreOrderedByArrival`, and the tester's script.
- **Cost:** about 80 bytes in the config for each setting. Of two concurrent different changes of one setting, one can get 503. A client whose clock is over 5 s behind gets 503 for the excess after another client's change. The tolerance exists because S3 clients cannot copy the minimum signing time, and SDKs that follow `Date` sign early.
- **Found by an independent tester of the fix:** a gateway that was 10 s ahead still put the rule back, and one that was 0.3 s ahead made the next change at another gateway get 503. The arrival now counts by the cluster time
  if the gateway is over 1 s ahead, and the stored time never exceeds the cluster time.
- **Remains:** the open part of ERASE-25, with that tolerance, and a gateway that is less than 1 s ahead. A gateway of 0.4.0 drops the times when it writes the config.
