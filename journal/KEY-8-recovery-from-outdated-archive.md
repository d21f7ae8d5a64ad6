# KEY-8: a recovery from an outdated archive was served

- **Found by** an independent tester of the key service. After the archive had moved, `key-service recover` ran without `--key-archive`. The nodes then listed the current archive, served the old state, and made the loss permanent.
- **Cause:** the comparison with the archive skipped every file of an earlier incarnation.
- **Fix:** if a recovery from the archive would reach further than the last recovery did, the key service refuses all requests, as after a rollback, and writes nothing. A second recovery restores everything. Files after a gap do not count, so `--allow-gap` still works.
- **Test:** `TestRecoveryFromAnOutdatedCopyIsRefusedByTheCurrentArchive`.
- **Cost:** none. Nodes that also start on the outdated location cannot notice until they see the current one.
