# KEY-34: a user's key was served before the key archive had it

- **Found by** an independent tester of the repository, by reading.
- **Symptom:** with the archive's writes blocked, a lookup returned the key of a user whose creation still waited. A recovery loses the writes under such a key.
- **Cause:** [KEY-7](KEY-7-unarchived-user.md) delayed only the reply to the creator.
- **Fix:** the leader lists the users whose creation is pending, also after the creator's call has ended. A lookup of one of them waits for the archive as the creation does.
  A new leader reads its predecessors' creations from the commands that every replica buffers until they are known to be archived, and treats those users likewise. If that buffer starts
  after the archive's known end, as after a restart, every user counts until the leader has found the end. The 5 s count from the opening of the root, not from the election.
- **Tests:** `TestKeyOfNewUserIsServedOnlyAfterTheWaitForTheArchive`, `TestNewLeaderWaitsForTheArchiveBeforeItServesAnUnarchivedKey` and `TestOnlyUsersAfterTheKnownEndOfTheArchiveAreUnarchived`.
- **Cost:** the other lookups of the same batch wait too, for one write to the repository and at most 5 s. A new leader decodes its buffer, at most 128 MiB, before it serves.
- **Limit:** during an outage of the repository, nothing waited until there were [mirrors](key-archive-mirrors.md).
- **Rejected:** making every lookup of a new leader wait for its first segment. Each failover would then depend on the repository.
