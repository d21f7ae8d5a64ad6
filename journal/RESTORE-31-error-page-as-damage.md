# RESTORE-31: an error document with status 200 made a restore serve empty users

- **Found by** an independent tester of repositories. For 15 s, reads of record files got status 200 with an `InternalError` document. All 20 users then got 404, and the repeated restore exited with 0.
- **Cause:** the check of response bodies skipped the reads of files, so the document failed the file's checksum and counted as damage.
- **Fix:** a body that is an S3 error document or HTML is retried. Any other wrong body still counts as damage, but now leaves [lost spans](RESTORE-18-damage-answers-404.md), which `--range` fills from the same backup.
- **Test:** `TestReadThatGetsAnErrorDocumentWithStatus200IsRetried`.
- **Cost:** none.
