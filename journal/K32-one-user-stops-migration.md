# K32: one user's unreadable objects stop every run of `migrate`

**Found by** reading the code.

**Symptom.** The source denied 150 objects of one user. The run stopped, and never reached the next user.

**Cause.** 100 failures in a row count as an outage of the source, whichever users they belong to.

**Open.** No fix was attempted. Failures could count for each user. Until then, `--file` can select the other users.

**Test.** `TestKnownIssueUnreadableObjectsOfOneUserStopTheRun` in test/migration is expected to fail.
