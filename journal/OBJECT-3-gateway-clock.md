# OBJECT-3: one gateway's clock decided expiry

**Found by** independent testers of the key service and of expiry.

**Symptom.** A gateway that was 10 minutes off hid and overwrote live objects, expired one a day early, and misdated the removal of a rule. One that was days behind destroyed a previous version.

**Cause.** Gateways used their own clock within 15 minutes of the cluster time, and checked it only for buckets with rules.

**Fix.** Expiry and rule generations use the cluster time. Ages count from the later of that and the local time. The check also covers `--noncurrent-version-days`. For 3 s after its offset has changed, a gateway fetches the time for each decision, in case its reading was delayed.

**Test.** `TestExpiryOverDays` in test/gateway.

**Cost.** Changes of rules and of versioning get 503 from a gateway that is over 15 minutes ahead, or does not know the cluster time.

The cluster time lags by the latency of three messages, differently on each gateway. Used alone, it would let a write that expires at once be read through another gateway. So a clock within 1 s of it counts as right, and expiry is exact only to that second.
A generation is dated just before its commit, so a version whose time falls between the two can be reported as expired and then be served again.
