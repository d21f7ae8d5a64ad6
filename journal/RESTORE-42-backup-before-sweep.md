# RESTORE-42: a restore brings back objects that an unswept default rule had expired

Closed in 0.6.0 by [committed expiry](committed-expiry.md). What follows describes 0.5.0.

- **Found by** an independent tester of request histories. It is the converse of [RESTORE-39](RESTORE-39-unswept-expiry.md). Objects got 404 by a new default rule, a backup ran before the sweep reached them, and its restore made them readable.
- **Cause:** the backup holds the times of the replaced rule. The import has no key, so it cannot evaluate the newer one.
- **Test:** its case in test/knownissues, which is expected to fail.

## The fix that was undone
If the current defaults began before the backup and after the record's, the import named their generation in the restored expiry:

```go
case canBePending && isUnswept:
	restored.DefaultsGeneration, restored.SupersededAt = generation, im.options.BackupTime.Unix()
```

A gateway evaluated these *pending defaults* as the reads before the backup did, and kept the times up to the backup's start. The case passed, except with `--overwrite`.
An independent tester of restores then showed three regressions on real processes:

| Trigger | Result | Cause |
|---|---|---|
| An object is restored from an earlier backup. Its partition is lost, filled from the unswept backup, and returns. | `returned recover` and `discard` exit with 0, and the live object is lost. | The merge took the filled record for a live copy. |
| A fill from a damaged, unswept backup, then `--range` from an earlier one | Exit status 0, the lost span is removed, and the object gets 404. | `findPartialObject` took the filled record for an existing object. |
| All default rules are removed, and a backup from before that sweep is restored. | Restores from other backups exit with 1 for five days. | Records were marked for a generation without rules, which no restore evaluated. |

The third had a fix of one line. The first two follow from the design: a record with pending defaults may be expired without a stored time, and only a gateway can tell.
Storage nodes decide whether an object exists in imports and merges, and each such decision would need a gateway's evaluation first.
The original bug only brings an expired object back, so the fix was undone. No release has stored such a record.

One part stays. While a sweep ran, rules that had ended before a backup superseded the time of a delete marker that its restore had kept. They are skipped.
Test: `TestRulesThatEndedBeforeABackupKeepItsRestoredMarker`.

## Rejected
- The import omits each record that was superseded before the backup began. That loses the objects which the new rule keeps.
- A backup waits for the sweep. That delays it by hours in a large cluster, and a wrong rule meanwhile expires objects that were live when the backup was requested.
- The gateway that takes a backup evaluates the users first. That misses scheduled backups and large clusters.
