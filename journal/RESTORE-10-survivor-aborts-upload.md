# RESTORE-10: a survivor deleted the chunks of an acknowledged photo

**Found by** an independent tester of backups: 15 minutes after `partition recover`, the chunks of a photo that only the lost replicas had committed were gone.

**Cause.** The survivor knew the upload as open, and aborted it when it was idle. Only the sweep respected missing replicas.

**Fix.** While replicas are missing or returned, the leader aborts no upload from before the recovery. For the same reason it frees no expired record with chunks that the incarnation
began with: the lost replicas may have completed that multipart upload, or changed the tags that made the version expire. Reads hide such records as before.

**Test.** `TestSurvivorKeepsTheChunksThatMissingReplicasMayNeed`.

**Cost.** That space is freed only after `partition returned discard --missing`.
