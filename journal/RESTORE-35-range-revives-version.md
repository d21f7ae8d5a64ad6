# RESTORE-35: `restore --range` brings back a deleted version

**Found by** an independent tester of backups. The second of three backups is damaged, and the third has the deletion of a version. After a restore of lost partitions
from the third, `--range` from the first makes that version readable again.

**Cause.** Within a [lost span](RESTORE-18-damage-answers-404.md), a restore adds each older version that an object lacks. A fill stores no deletions, so a deleted version looks like a lost one.

**Fix.** Before it adds such a version, the restore reads the user in the backup that filled the partition. It omits the version if that has a tombstone which no damaged layer
follows. A version that becomes current again leaves the same tombstone, so the object's current record must be intact too, and show another ID.

**Tests.** `TestEarlierBackupAddsTheOlderVersionsThatDamageLeftOut`, `TestTombstoneProvesADeletionOnlyBesideAnIdentifiedCurrentVersion`, and the script below with `CONTROL=1`.

**Cost.** No stored format changes. From cluster version 4, each task of a restore into a re-created partition is preceded by one that asks for its backup. A user who gets older versions is read twice.

**Regression**, found by an independent tester of restores. A permanent read error in the damaged backup, such as `EISDIR`, failed the restore of the intact earlier one. (`EIO` already counted as
damage after 20 s.) Such a file or manifest now counts as missing. A transient error still fails the task, which is retried, so that an outage brings no version back.
Test: `TestOnlyTransientReadErrorsOfTheFillBackupFailATask`.

**Rejected.** Storing the tombstones in the fill: partitions purge them, and the merge of returned replicas would have to tell them from its own. Adding no versions would lose those that only the earlier backup has.

**Second fix.** A [stamped](stamps.md) tombstone tells a deletion from a move, so it needs no current record, and counts below a damaged layer too. The catalog repeats each one, so it survives the loss
of either file. It also applies to an object that the partition lacks altogether. `TestEarlierBackupAddsNoVersionThatADamagedLayerDeleted` covers those cases, and the tester's script passes.
The cost is about 60 bytes of catalog for each deletion. If a restore had added the version again, and that was in the damaged file, it stays deleted.

**No fix is possible** once both files are gone, a rewritten layer has dropped the tombstone, or the backup was pruned. A history in which the version was deleted and one in which it was only lost then leave
the same intact bytes. The restore adds the version, and lists it if the object exists. The same holds for deletions before cluster version 5 in a damaged file, and after the partition was replaced again.
