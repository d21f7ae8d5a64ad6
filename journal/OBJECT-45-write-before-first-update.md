# OBJECT-45: a write just after a gateway's start ignored the default rules

- **Found by** one failure of `TestBucketDefaults` on a loaded machine: the first write after a restart of the gateways and key nodes had no expiry time.
- **Cause,** from reading and the package test: a gateway serves once it has a key lease, which can precede its first placement update. A write evaluated the still empty defaults,
  and only its commit waited for the update. The object then did not expire until a later sweep.
- **Fix:** loading the rules waits for the first update.
- **Test:** `TestRulesAreUnavailableBeforeTheFirstPlacementUpdate`.
- **Cost:** none measured. The commit needed the same update.
