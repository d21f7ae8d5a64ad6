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

**Expected failure.** `TestKnownIssueRestartWithLaggingMirrorsAndNoRepositoryStopsSignUps` in test/simulation shows what remains. After a change that [no mirror has](KEY-46-recovery-from-lagging-mirrors.md), only the repository or an operator can verify the state.
