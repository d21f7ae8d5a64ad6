# RESTORE-77: a prune by age deleted the only copy of an object

**Found by** an independent tester of restores.

**Symptom.** After a restore from a damaged backup, the prune deleted the earlier backup that could fill the lost spans.

**Cause.** Only `--keep-last` looked at lost objects, because a refusal would suspend the retention of all users.

**Fix.** If the newest backup has lost spans, the prune reads the oldest kept backup and then the expired ones, newest first, within those spans. It keeps each that has a record or a damaged file there, until an intact one has resolved every span, and deletes all others.

**Test.** `TestPruneByAgeKeepsTheSourcesOfALostSpan`, `TestBackupResolvesOnlyTheSpansInWhichItIsIntact`.

**Cost.** Those backups, with the deleted objects of all users in them, outlive the retention until the spans are restored or accepted with `damage delete`. Restore points still expire after 72 hours.

**Wrong guess.** Keeping the newest backup with fewer lost objects would keep the damaged one, whose manifest counts none.
