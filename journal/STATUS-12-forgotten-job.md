# STATUS-12: a command said that a forgotten restore continued

- **Found by** an independent tester of the operator's tools, once. `key-service recover` ran during a restore, and `backup restore` then failed with "job ... continues in the cluster".
- **Cause:** the command added that text to every error for an unfinished job, also to the 404 for a job that the recovery had dropped.
- **Fix:** after a 404 it says that the cluster no longer knows the job, and that the command must be run again.
- **Test:** `TestOnlyAKnownJobIsSaidToContinue` in internal/cli, against a server that answers 404. The recovery itself was not repeated.
- **Cost:** none.
