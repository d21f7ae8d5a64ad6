# KEY-53, KEY-47, K19 and K66: a restart during a repository outage stopped sign-ups and due erasures

**Found by** independent testers of capacity and of holds, and by an upgrade test that failed 12 times in 26 (K19) and was then weakened (K66).

**Symptom.** After a quick rolling restart, or a restart of all key nodes, sign-ups got 503 until the repository returned. A due erasure had not started 26 hours later.

**Cause.** Only the repository could verify a history. A restarted leader also became ready before the other members' reports could verify it, so a rolling restart could outrun them.

**Fix.** Two mirrors that agree with the state verify it too ([the comparison](KEY-41-copies-of-one-history.md)). A new leader asks the voters at once, and no member is ready before the leader has heard from a majority. Mirrors that an unverified history has chosen are recorded as such, and verify nothing.

**Test.** `TestTwoMirrorsVerifyAColdStart` and `TestMirrorsOfAnUnverifiedHistoryDoNotVerifyIt`. `TestRollingUpgradeDuringARepositoryOutageKeepsSignUps` has its old form again, without `safe-to-stop`, and passed 10 of 10 runs.

**Cost.** One RPC to each voter after an election, concurrent with the collection of shares.

## KEY-34: a restarted leader withheld every key

While the repository and two mirrors were unwritable, only a leader's memory knew which users they lacked. After a restart it had to assume all.

The leader now records every 2 s how many chunks of the user listing a recovery would find (`RecordStoredUsers`, cluster version 6). Its successor withholds only the users of later chunks. The listing has 6 bytes of each subject, so no further record for each user is needed.

**Test.** `TestRestartedLeaderWithholdsOnlyUnstoredUsers`. **Cost.** One small command every 2 s while users are created. The users of the last 2 to 4 s before such an outage may be withheld although they are archived. It has not run at scale.

## A change that no mirror has

After [such a change](KEY-46-recovery-from-lagging-mirrors.md), a current state looked like one that was rolled back by that change, so only the repository or an operator could verify it.

**Fix.** File seal stores now record a later generation before each change that most mirrors lack is acknowledged. Concurrent changes share one. A state with the last recorded generation has all of them, so the three mirrors verify it.

**Tests.** `TestRestartWithLaggingMirrorsAndNoRepositoryKeepsSignUps`, `TestFileSealStoresVerifyChangesThatNoMirrorHas` and `TestRollbackOfAChangeThatNoMirrorHasIsNotVerified`.

**Cost.** While most mirrors lag, each group of changes takes one more command, and one write of the repository and of each seal store.
In one run in virtual time, with two mirrors stopped, 5 ms of delay at each key node and 200 sign-ups a second, the median took 59 ms and the p99 75 ms, against 37 and 47 ms with a single mark. Each store was written 32 times a second.

**With TPMs no fix keeps the sign-ups of the outage.** Compare a restart on current data directories with one on copies from just before the last sign-up. The mirrors are the same in both, and the repository is missing.
Only a seal store could differ, and only if it was written for that sign-up. At 200 sign-ups a second, that wears out a TPM. Serving would give the user of the second case another key.
The alternative is to refuse all changes while no mirror works, which turns a rare outage into a more common one.

**Expected failure.** `TestKnownIssueRestartWithTPMsAfterAnOutageOfAllMirrorsNeedsTheRepository` in internal/keyservice.
