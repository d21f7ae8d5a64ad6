# OBJECT-90: an interrupted change of the rules stopped expiry

- **Found by** an independent tester of the core. After a SIGKILL of the gateway during PutBucketLifecycleConfiguration, the new rule was in effect, but a device that followed the feed still had 20,000 due objects 90 s later.
  A bucket without any request kept its due versions until the next sweep.
- **Cause:** only a request that evaluated the rules resumed the abandoned pass. Only a gateway has the key, and nothing listed such buckets.
- **Fix:**
  - A read of the settings and a feed resume it too, and while a change is unfinished, a waiting feed scans every 15 s.
  - The commit that stores the rules also sets the config's unencrypted flag `NeedsPass`, which merges already had. The partition's leader finds it in its search for expired records, and names the user in its heartbeats.
    After a minute the controller hands the user to the next gateway that asks, and repeats that until the flag is gone. This covers a merge's rules too.
- **Tests:** `TestFeedResumesAnAbandonedChangeOfTheRules` and `TestIdleBucketFreesTheObjectsOfAnAbandonedRuleChange` in test/simulation.
- **Cost:** each gateway calls the controller every 15 s. The leader's search also reads the configs of the users that it visits. The first overdue change in a cluster builds the key service's user index, of about 21 bytes a user.
  It needs cluster version 6, so a change that an earlier release abandoned still waits for a request or a sweep.
- **Rejected:** a list in the controller that the gateway writes before the change. Each change of rules or versioning would then need a key majority and two more commits.

## A test that failed by chance

The earlier test waited for the partition's size in `partition list` to shrink, and once it never did. The objects had been freed, but the test could not see that.
A partition without records or requests is not reported, so the controller showed its last size for 30 s and then none. Usually the load had left one record of another user before the test stopped it.
With that record deleted, the size stayed at 60,243 bytes while the node counted no record, and then vanished.

A partition that becomes empty now reports its size once more. The new test reads a storage node's count of records.
