# RESTORE-42: a restore brings back objects that an unswept default rule had expired

- **Found by** an independent tester of request histories. It is the converse of [RESTORE-39](RESTORE-39-unswept-expiry.md). Objects got 404 by a new default rule, a backup ran before the sweep reached them, and its restore made them readable.
- **Cause:** the backup holds the times of the replaced rule. The import has no key, so it cannot evaluate the newer one.
- **Fix:** if the current defaults began before the backup and after the record's, the restored expiry names their generation. A gateway evaluates them as the reads before the backup did,
  and keeps the times up to the backup's start. Such a record may be expired without a stored time, so a restore from another backup has it evaluated first, or reports it.
- **Found in the fix:** while a sweep ran, rules that had ended before a backup superseded the time of a delete marker that its restore had kept. They are now skipped.
- **Tests:** `TestRestoredExpiryNamesTheDefaultsThatItsBackupLacked`, `TestRestoredVersionStaysExpiredByTheDefaultsOfItsBackup`, `TestImportReportsObjectsWithPendingDefaultsFromAnotherBackup`,
  and the script in test/knownissues, which passes without `OVERWRITE=1`.
- **Cost:** such objects are copied and counted as restored, and freed by the next sweep. For five days after a restore, and only with default rules, another one takes up to 5 s more to submit.
  Among more than 2,000 users, or as a dry run, it can exit with 1. The new meaning of the two fields needs cluster version 4.

## What remains
In each of these cases the object comes back, which is the safe direction:

- With `--overwrite`, a version that then proves to be expired would have destroyed the live object. Case: the script with `OVERWRITE=1`.
- The rules that expired it are a bucket's own, or the defaults or the bucket's generation have changed again. A backup does not store replaced rules, and the controller drops them when their sweep ends.
- The defaults changed within 2 s before the backup, so that the clocks do not prove the order.
- The record has no time of an earlier default, has one that has passed, or was within the grace period of a restore when the defaults changed.

## Rejected
- The import omits each record that was superseded before the backup began. That loses the objects which the new rule keeps.
- A backup waits for the sweep. That delays it by hours in a large cluster, and a wrong rule meanwhile expires objects that were live when the backup was requested.
- The gateway that takes a backup evaluates the users first. That misses scheduled backups and large clusters.
