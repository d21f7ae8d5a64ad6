# RESTORE-44: a user who was held, released and erased blocked every recovery

- **Found by** an independent tester of the operator's tools. After `hold set`, `hold release` and `erase` for one user, `partition recover` never ended, and `backup restore --all` exited with 1.
- **Cause:** the key service lists such a user as released for good. A recovery repeats each release, the fenced partition answered that the user is erased, and that counted as a failure.
  An erasure that started between the listing and the release had the same effect.
- **Fix:** a fenced user needs neither a hold nor a release, so that answer counts as success.
- **Test:** `TestReleaseOfAnErasedUserFailsNoRecovery` in internal/backup, and the tester's script for a recovery, a restore and a resumed restore.
- **Cost:** none. The user stays in the list, which costs one command in each recovery.
