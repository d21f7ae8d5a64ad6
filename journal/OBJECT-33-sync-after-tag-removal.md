# OBJECT-33: after the removal of the origin tag, `--sync` deleted the first prefix's objects

- **Found by** an independent tester of clients, who followed the command's advice for one person with two prefixes.
- **Cause:** the user kept the state `exclusive` from the first prefix, so the second one's run could delete any object.
- **Fix:** a run that finds objects and no tag changes that state to `additive`.
- **Test:** `TestSyncAfterRemovalOfTheTagKeepsEarlierObjects` in test/migration.
- **Cost:** `--sync` only reports that user's differences afterwards.
