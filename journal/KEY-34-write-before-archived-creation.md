# KEY-34: a user's key was served before the key archive had it

- **Found by** an independent tester of the repository, by reading.
- **Symptom:** with the archive's writes blocked, a lookup returned the key of a user whose creation still waited. A recovery loses the writes under such a key.
- **Cause:** [KEY-7](KEY-7-unarchived-user.md) delayed only the reply to the creator.
- **Fix:** the leader lists the users whose creation is pending, also after the creator's call has ended. A lookup of one of them waits for the archive as the creation does.
- **Test:** `TestKeyOfNewUserIsServedOnlyAfterTheWaitForTheArchive`.
- **Cost:** the other lookups of the same batch wait too, for one write to the repository and at most 5 s.
- **Limits:** as in KEY-7, nothing waits during an outage of the repository. A new leader does not know its predecessor's pending creations, and serves their keys before it has written its first segment.
- **Rejected:** making every lookup of a new leader wait for that segment. Each failover would then depend on the repository.
