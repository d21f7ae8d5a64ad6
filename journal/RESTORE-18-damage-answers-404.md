# RESTORE-18: what a damaged backup lacked answered 404

**Found by** independent testers of storage and of expiry. After a restore of lost partitions, a photo whose file was damaged got 404. A bucket whose settings were
in a damaged block had versioning off, so an overwrite destroyed a version. The repeated restore and `damage list` exited with 0.

**Cause.** The fill marked a user as restored although it had skipped records, and the partition kept no trace of that.

**Fix.**

- A record whose blob file is damaged is restored with its original chunk locations. It is then an ordinary version with lost chunks.
- Every other omission becomes a *lost span* of (user, object ID) in the partition's replicated state: a damaged block or file, a record that no replica had when the backup was made,
  or a damaged blob without a known location. A lookup that finds nothing there, a scan that overlaps it, and a commit that assumes default settings there all fail.
- Spans survive splits and `partition recover`, and later backups carry them. A restore or a returned replica that has the span intact removes it, as do `damage delete` and an erasure.
- Within a span, a restore also adds the older versions that an existing object lacks. If a current version predates cluster version 4, its ID is encrypted, so the object stays reported instead.
- Before the fill ends, the controller removes the parts that belong to no live user. Otherwise a user who is created later could get 503.

**Rejected.** Keeping such users awaited would make their intact objects unreadable. A marker record for each user fails because a damaged block hides which users it had.

**Tests.** test/backup/lostspans_test.go, `TestRestoreOfLostPartitionsLosesOnlyTheDamagedPhoto`, `TestSpanSetMatchesABitmap`. The model test expects the spans after a fill.

**Cost.** One command, a field of the fill and one of a backup's index, from cluster version 4. A user with a span cannot list until it is removed, and cannot write if it may
include the settings, even if there were none. A damaged restore lists all users once.

**Found in the fix** by an independent tester of backups:

- `restore EARLIER --range` removed the spans of a user whom EARLIER predates, so GET got 404 and versioning was off. An earlier backup now resolves only the users of whom it
  has an item; an empty user needs `damage delete`. Test: `TestBackupThatPredatesAUserKeepsItsLostSpan`.
- Users who were created between the loss and the restore got spans, and could not write. A manifest now records the length of the key service's append-only user listing, and
  later users get none. A first version compared the times of two clocks, and so left out the users of the first 15 minutes.
  Tests: `TestUserWhoIsNewerThanTheBackupGetsNoLostSpan`, `TestUserCreatedImmediatelyAfterADamagedBackupIsServed`.
- `restore EARLIER --range` no longer brings back the earlier content of an overwritten photo whose newer file is damaged, because the newer version exists. Replacing it would
  destroy a version that may still be repaired, so that stays. The error now says to run `damage delete` first, and in a run with damaged chunks the earlier content was then restored.
- `--range` brought back a deleted version: [RESTORE-35](RESTORE-35-range-revives-version.md).

**The remainder.** A backup of release 0.4.0 or earlier records neither its users nor its end, and a diverged user may have the spans of a later backup. New users got spans in both cases.

- The key service now records the length of its listing when it reaches cluster version 5. No node of 0.4.0 runs after that, so every later user is newer than such a backup.
- The partition, which knows its diverged users, now keeps only their spans. Before, one diverged user cost every new user of the cluster.
- Tests: `TestListingSeparatesTheUsersFromBeforeVersion5`, `TestOnlyDivergedUsersKeepTheSpansThatPredateThem`.

**What cannot be fixed.** Take a user who signed up between such a backup and the upgrade, and one who signed up just before the backup and whose records are all in the destroyed file.
The surviving files are the same for both, and the key service has only their times of creation. Those come from the key leader's clock, and the backup's from the controller's clock or the
repository's, with no bound on their difference in those releases. Serving the first user as empty could therefore answer 404 for the second's objects, and let a write destroy a version.
Both get 503 until `damage delete`. The case ends when the last such backup expires, by default 35 days after the upgrade.

**Permission.** Key nodes may now call `MethodListUsers`, which a restore uses for its lost spans.

**Checked with processes.** A key node learns the cluster version from its placement map, shortly after `status` shows it. The former known issue's script signs up 16 users at once then, and all of them
still counted as older than the upgrade. With a pause of 5 s, none did.
