# OBJECT-90: an interrupted change of the rules stopped expiry

- **Found by** an independent tester of the core. After a SIGKILL of the gateway during PutBucketLifecycleConfiguration, the new rule was in effect, but a device that followed the feed still had 20,000 due objects 90 s later.
- **Cause:** only a request that evaluated the rules resumed the abandoned pass. A read of the settings and a feed without changes evaluate none.
- **Fix:** both resume it, and while a change is unfinished, a waiting feed scans every 15 s.
- **Still open:** a bucket without any request keeps its due versions until its next request or the next sweep, as OBJECT-11 says. No client can see them, but they are not freed. Only a gateway has the key, and nothing lists such buckets. That needs a durable list in the partition or the controller, which was not attempted.
- **Test:** `TestFeedResumesAnAbandonedChangeOfTheRules` in test/simulation, and the tester's script.
- **Cost:** none while no change is unfinished.

**Expected failure.** `TestKnownIssueIdleBucketKeepsTheObjectsOfAnAbandonedRuleChange` in test/simulation shows what remains.
