# RESTORE-39: a restore skipped objects that a wrong default rule had expired

- **Found by** an independent tester of request histories. A wrong default was corrected, and the restore ran before the sweep had reached the users. It reported 10 objects as existing
  and exited with 0. They got 404, and the sweep then deleted them.
- **Cause:** gateways evaluate a superseded expiry on each read, but the import has no key, and went by the stored time.
- **Fix:** while a sweep runs, the gateway that takes the restore first does the sweep's work for the named users, or for all of up to 2,000. If it cannot, the job is marked. Its import
  then counts each superseded object as unordered and not as existing, and the command exits with 1.
- **Test:** `TestImportReportsObjectsThatNewerRulesMayHaveExpired`, and the tester's script.
- **Cost:** during a sweep, the submission takes up to 5 s more, and a larger restore or a dry run can exit with 1 although its objects exist. The mark needs cluster version 4.
- **Rejected:** reporting every superseded record. One without times stays superseded after the sweep, so that restore would never succeed.
- **Regression,** found by an independent tester of the fix: the restore ran the whole pass, so a wrong default that was still in force expired objects that had no time and that no
  backup had. It now stores only the times that reads apply already. Test: `TestPassOfARestoreSkipsRecordsWithoutAnExpiry`.
- **The same mistake in a lost span,** found by reading the code after a regression of [RESTORE-42](RESTORE-42-backup-before-sweep.md): `findPartialObject` took any stored record for an existing object, also an expired one.
  It now makes the same check as any other import. Test: `TestImportIntoALostSpanReportsAnObjectThatNewerRulesMayHaveExpired`.
