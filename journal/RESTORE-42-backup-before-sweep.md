# RESTORE-42: a restore brings back objects that an unswept default rule had expired (open)

- **Found by** an independent tester of request histories. It is the converse of [RESTORE-39](RESTORE-39-unswept-expiry.md). Objects got 404 by a new default rule, a backup ran before the sweep reached them, and its restore made them readable.
- **Cause:** the backup holds the times of the replaced rule. The import has no key, so it cannot evaluate the newer one.
- **Test:** its case in test/knownissues.

## What remains
No fix is implemented. These designs were rejected:

- A gateway evaluates the restored records by the rules of the backup's time. A backup does not store those rules for it, and the controller drops replaced rules when their sweep ends. This needs a change of both formats.
- The import omits each record that was superseded before the backup began. That loses the objects which the new rule keeps.
- A backup waits for the sweep. That delays it by hours in a large cluster, and without limit while one partition is unavailable.
