# RESTORE-51: aborting a restored upload destroyed the photo that a lost replica had completed

- **Found by** an independent tester of the operator's tools. An upload was open during a backup and completed afterwards. The restore listed it as open, and a cleanup job aborted it.
  `returned recover` then reported the photo as lost.
- **Cause:** a restored partition kept the chunks of its first parts when they expired, but not when a client's abort or another UploadPart deleted them.
- **Fix:** while earlier replicas may return, the leader deletes no chunk of a part that the incarnation began with, unless its user is erased.
- **Test:** `TestAbortOfARestoredUploadSparesThePhotoThatAReturnedReplicaCompleted` in test/backup, and the tester's script.
- **Cost:** those chunks stay until `discard --missing`.
- **Wrong guess:** the test first used one partition and two disks on each node, and passed without the fix. That restore copied the part instead of adopting it, for an unknown reason.
