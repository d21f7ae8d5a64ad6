# RESTORE-2: upload records counted as the object

**Found by** an independent tester of backups. `--overwrite` deleted an object of which the backup had only the open upload, a restore skipped a deleted object with an abandoned upload,
and an aborted upload made `returned recover` drop a video.

**Cause.** The import and the merge each looked at all keys with the object's ID, which include uploads and parts.

**Fix.** `storageapi.IsUploadKey` separates them once. The import's conditions, its dry run and its check for expired objects see only versions; the backup's uploads return only where the key has
no record at all, so a completed upload does not reopen. The merge orders the versions and each upload separately, but writes them in one commit, because a completion moves blobs between them.
Neither deletes an upload that began later.

**Tests.** `TestRestoreDoesNotTakeUploadsForObjects`, `TestOnlyAClientsChangeOfAVersionHidesAReturnedOne`, and the model's step "leave a multipart upload open, or abort it".

**Cost.** An upload alone is no longer counted among the restored objects.
