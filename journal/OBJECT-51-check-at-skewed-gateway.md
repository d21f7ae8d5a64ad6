# OBJECT-51: `migrate --check` passed on different tags beside a gateway with a wrong clock

- **Found by** an independent tester of clients. With one of four gateways 20 minutes behind, 19 of 180 checks missed an extra tag, and 29 of 120 failed on equal sides.
- **Cause:** any 403 for an object's tags counted as tags that the source withholds, also on the target, where that mark is ignored. The 403 for a HEAD has no code, so the command neither retried it nor left the gateway.
- **Fix:** only the source can withhold tags, and not by `RequestTimeTooSkewed`. A HEAD's 403 counts as that error if the response's `Date` is over 15 minutes off.
- **Test:** `TestRefusalByAWrongClockIsNotTakenForADenial` in internal/migration, and the tester's script.
- **Cost:** none.
