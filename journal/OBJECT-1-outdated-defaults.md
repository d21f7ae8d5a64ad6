# OBJECT-1: a gateway with outdated default rules destroyed data

**Found by** independent testers of S3 clients and of expiry.

**Symptom.** Objects written just after `bucket-defaults set` had removed a rule got 200 and never appeared. Versioning that was enabled just after a new default did not protect a version from its expiry.

**Cause.** Gateways poll for the defaults. One with the old rule stored "expired now", and a time within the second of the change stands. One without the new rule saw no reason to start a generation when versioning changed.

**Fix.** A gateway treats a time from the defaults as passed only after the controller has confirmed them: since that time for a read or a listing, and since the evaluation for a write that expires at once. Every change of versioning starts a generation.

**Test.** `TestBucketDefaults` in test/gateway, which used to require that a cut-off gateway writes under the removed rule, and `TestVersioningSupersedesTimeOfUnknownDefault` in internal/gateway.

**Cost.** Such a write waits for one poll, which requests share and which are at least 50 ms apart. Without the controller it gets 503, and so does a read of what has expired since the last poll. PutBucketVersioning always scans the bucket, and later writes to it read its configuration when that is not cached.

Having storage refuse an outdated generation was rejected: storage nodes learn of the defaults by polling too. A future time needs no confirmation, because the next generation supersedes it.
