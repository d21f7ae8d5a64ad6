# RESTORE-5: a damaged block hid the intact objects of later backups

- **Found by** an independent tester of backups. One flipped byte in an incremental backup cost 82 of 200 notes that the next backup had written.
- **Cause:** the merge of layers omitted every item within a damaged span, whichever layer it came from.
- **Fix:** a span hides only the items of its own and earlier layers. An object is restored from later layers if they have its current record.
- **Test:** `TestDamagedLayerHidesNoRecordOfALaterLayer` in internal/backup/layers.
- **Cost:** none.

A tester of the fix found that `--overwrite` then replaced an intact object with one that lacked its older versions. An overwrite omits the whole span, as before. After a restore of lost partitions, `--range` [adds such versions](RESTORE-18-damage-answers-404.md) from an earlier backup.
