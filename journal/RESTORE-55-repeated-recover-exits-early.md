# RESTORE-55: a repeated `partition recover` exited with 0 while its partitions got 503

- **Found by** an independent tester of the fix of RESTORE-37, who interrupted the command during an archive outage and repeated it.
- **Cause:** the command returned if the plan had no survivors, and a recovery that has its majority is in no plan. That fix made this state last as long as the outage.
- **Fix:** the command also waits for the unfinished recoveries of earlier commands, except those that the plan reports as impossible.
- **Test:** `TestRepeatedRecoveryWaitsForTheUnfinishedOne` in internal/cli. The tester's script passes.
- **Cost:** one listing of the partitions.
