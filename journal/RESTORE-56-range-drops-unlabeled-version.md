# RESTORE-56: `restore --range` dropped a version of a 0.4.0 backup

- **Found by** an independent tester of restores. Release 0.4.0 wrote version 1 before the first backup, and version 2 before the second, which was damaged. Before the third it tagged version 2,
  or wrote version 3 and deleted version 2. After the upgrade and a fill from the third backup, `--range` from the first exited with 0 and removed the [lost span](RESTORE-18-damage-answers-404.md). Version 1 got 404.
- **Cause:** the partition and the earlier backup each had only a current record without a label. `convertMissingVersion` took that for an unversioned object, but the noncurrent record was in the damaged file.
- **Fix:** the two records count as one version only if they have the same ciphertext. Otherwise the object stays in the span, and the restore exits with 1. The version cannot be added, because its ID is encrypted.
- **Test:** `TestImportReportsAnotherCurrentVersionWithoutALabel`. With the tester's script the version gets 503 in both variants.
- **Cost:** an unversioned object that was overwritten between the two backups, below cluster version 4, is reported too, since a storage node cannot read whether a bucket is versioned.
  The object is readable, but its user cannot list until `damage delete`.
