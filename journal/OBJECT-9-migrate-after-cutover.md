# OBJECT-9: `migrate` after the cutover undid acknowledged changes

- **Found by** a review of the manual's caveats, and shown by an independent tester. A run without `--file` brought back deleted objects, and `--sync` reverted and deleted new ones.
- **Cause:** nothing recorded that the app had begun to use a bucket.
- **Fix:** the bucket's config has a migration state, which the command starts and the first write of any other client ends. Gateways refuse the command's writes after that. Each commit is conditional on the config's revision, so a write in flight cannot pass either. A user who had objects before gets only additions. Marking copied objects was rejected, because it cannot tell a deleted object from one not yet copied; ending the migration at a passing `--check` was rejected, because operators check early, or not at all. For a bucket that 0.4.0 tagged, nothing shows whether the app has switched, so only a run that lists the user resumes it.
- **Test:** `TestRunAfterCutoverUndoesNoChange` and `TestWriteDuringSyncIsKept` in test/migration.
- **Cost:** `migrate` needs cluster version 4. It commits one more config for each user, and so does the app's first write to that user. The cached policy has a fifth flag, so log indexes must stay below 2^49.

An independent tester of clients found a second trigger: a PUT that `--sync` had abandoned at a paused proxy arrived after the cutover. The same guard refuses it, and replacements and deletions now also name the ETag that they replace.
