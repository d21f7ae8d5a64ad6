# OBJECT-2: an undeleted version lost its day

**Found by** an independent tester of S3 clients.

**Symptom.** After its marker was deleted, an overdue version expired at the next change of tags, rules or versioning. With versioning suspended it was destroyed.

**Cause.** The day was only an argument of one evaluation.

**Fix.** It is stored in `Expiry.NotBefore`, which every evaluation respects.

**Test.** `testUndeletedVersionKeepsItsDay` in test/gateway.

**Cost.** An undeleted version has a stored expiry even without rules. One that 0.4.0 undeleted in its last day has no such bound.
