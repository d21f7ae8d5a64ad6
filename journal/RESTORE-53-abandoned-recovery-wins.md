# RESTORE-53: an abandoned recovery won a second `key-service recover`

- **Found by** an independent tester of the fix of RESTORE-37. `partition recover` waited during an archive outage, and the key service was recovered. The original replicas won and acknowledged a write. After a second key recovery, the disks of the abandoned recovery started first, and served the earlier content.
- **Cause:** the archive had only a lower bound for the incarnations of a range. The abandoned incarnation is higher than the one that serves, and nothing recorded that it had lost.
- **Fix:** for each range that it has placed, a rebuilt controller also archives the first incarnation that it could issue itself. A replica whose incarnation lies between the serving one and that bound does not run.
- **Rejected:** refusing every incarnation that the archive lacks. The survivor of an unfinished recovery is usually the only copy of its partition.
- **Tests:** `TestIncarnationThatLostARebuildDoesNotRunAfterTheNext` in internal/controller; `TestIncarnationIsAbandonedOnlyOnceAnotherGroupServes` in internal/controller/topology. The tester's script passes.
- **Cost:** a range of which only abandoned replicas survive gets 503 until a restore. The key service logs the controller's state again whenever a rebuilt controller has placed more ranges. That state has a new field, which earlier releases ignore.
- **Regression, kept:** an independent tester repeated a key recovery after the open case of RESTORE-37, this time with the right disks. Their incarnation counted as abandoned, and got 503 until a restore and `returned recover` brought the writes back. The silent stale reads before the fix were worse.

## What this fix left open

The adopted group serves before the archive has the bound. If the key data directories are lost again before that, the abandoned replicas can still win.
Holding every partition back until the archive is written would close that window, but would keep a whole recovered cluster down during a repository outage. It was not tried.
That remainder is closed by [a later decision](permission-and-incarnations.md).
