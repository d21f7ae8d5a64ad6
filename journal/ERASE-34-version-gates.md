# ERASE-34, ERASE-38: during an upgrade, a request ran as a weaker one

- **Found by:** an independent tester of the operator's procedures.
- **Symptom:** below cluster version 5, releasing one case's hold ended another, and the user was erased. A gateway that was upgraded first ran `--rollback` as `--overwrite`, without an undo point.
- **Cause:** an older node ignores an unknown member, and each member's gate was written by hand, some only in the newer controller.
- **Fix:** `routeRules` has the least cluster version of routes and members, and the route wrapper answers 503 `UpgradeIncomplete` below it (501 for quotas, as before). The key service also refuses a hold or release with a reference below its own
  version 5, which covers older gateways and the moment in which its version lags. `hold release --reference` refuses if the cluster lists no holds.
- **Test:** `TestEveryNewerMemberNeedsItsClusterVersion` fails for a member that has neither a gate nor an entry among those of the oldest supported release. Also `TestHoldWithAReferenceNeedsClusterVersion5`.
- **Cost:** during an upgrade from 0.5.0, a hold must be set without a reference.
- **Rejected:** accepting a user's first hold with a reference. It would be stored without one, so a later release without a reference would end it unasked.
- **Not gated:** the `reference` of an erasure, which 0.5.0 logs as its manual says. A later cancellation by that reference then reports that it cancelled nothing.
