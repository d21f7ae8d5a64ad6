# KEY-13: a recovered key node led with an empty database

- **Found by** an independent reviewer of the root causes. After `key-service recover`, one node without its manifest marker won an election and could never start its term.
- **Cause:** the recovered state has applied index 0, like an empty database, so the log accepted either.
- **Fix:** before its groups start, a recovered replica compares the database's command sequence with the origin in its node record, unless it awaits a snapshot. A shorter one is corruption, and the node rejoins as a learner. This also covers clusters that 0.4.0 recovered, which a higher first log index would not.
- **Test:** `TestRecoveredNodeWithoutDatabaseRejoins` in internal/keyservice.
- **Cost:** none.
