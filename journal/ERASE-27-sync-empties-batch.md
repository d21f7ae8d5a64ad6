# ERASE-27: `migrate --sync --file` emptied a batch that the source no longer had

- **Found by** an independent tester of clients. A batch of 20 users was switched and deleted from the source. Another `--sync` of it emptied every user who had not written since, and exited with 0.
- **Cause:** the guard asked whether the whole source had a file. The one for the listed users ([OBJECT-18](OBJECT-18-short-source-prefix.md)) ran after the deletions, and accepted the bucket's tag as proof.
- **Fix:** before any change, `--sync` refuses a list of several users of whom none has a file in the source.
- **Test:** `TestSyncEmptiesNoBatchThatTheSourceHasLost` in test/migration, and the tester's script.
- **Cost:** one listing for each user up to the first who has a file. Users who have all really deleted everything must be listed alone, or with another user.
- **Limit:** a single user without files cannot be told from one who has deleted every object, whose deletions `--sync` must carry over. [OBJECT-72](OBJECT-72-sync-empties-user.md) leaves that to the operator.
