# OBJECT-76: an abandoned `SetQuota` undid a later one

- **Found by:** an independent tester of quotas.
- **Symptom:** a proxy delayed the first of two calls that were signed in the same second. It arrived last, and replaced the acknowledged quota.
- **Cause:** the route ignored the request's log position, and ordered changes by whole seconds.
- **Fix:** the stored time of the quota's last change is its position, and rises with each change. A request that names another one within 3 hours gets 409 `PositionOutdated`, unless it sets the current value.
- **Test:** `TestAbandonedQuotaUndoesNoLaterOne`.
- **Cost:** a second change of one user's quota within 3 hours takes two requests. No format changes.
- **Rejected:** the config's revision as the position. Every other setting raises it, so position 0 would always be refused.
