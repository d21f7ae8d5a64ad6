# KEY-28: a quick rolling restart without the archive counted as a cold start

- **Found by** `TestRollingRestartAddsOrMovesTheArchive`, which failed in CI and then in 5 of 36 runs. After the restart, sign-ups and erasures got 503. No release had this bug.
- **Cause:** only a leader's reply told a member that the history is verified ([KEY-10](KEY-10-rollback-without-repository.md)). A node that was elected right after its restart got none. It would have resigned after 7 s, but by then the others had restarted too.
- **Fix:** a voter that knows reports the end of its history, and a leader whose history contains that mark knows too. This replaces the resignation.
- **Tests:** `TestLeaderAcceptsOnlyAVerifiedMarkOfItsOwnHistory`. `TestColdStartWithoutTheArchiveErasesAndDeniesNoUser` again waits only for what an operator can see.
- **Cost:** one field in the members' reports.
