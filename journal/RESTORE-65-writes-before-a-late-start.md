# RESTORE-65: a restore undoes writes that precede its late start

**Open.** This is the exception that [RESTORE-59](RESTORE-59-start-precedes-the-job.md) left, and that `status` reports. A partition without a majority cannot give its start index at the submission.
When it returns, the waiting writes race with the job's next attempt. In three runs of the script, the restore undid 38, 2 and 0 of 40 acknowledged writes.

No fix was built. These were examined on paper:

| Option | Obstacle |
|---|---|
| The surviving node records the start when a leader is elected | The returning majority needs neither its vote nor its log. |
| The start is the last entry of the term that the survivor reports | The survivor may lag, and a paused leader can continue its term. |
| The start is the last batch that is dated before the submission | Deletions are only recorded for the job from its own command on, and clocks would decide what is kept. |
| The placement map marks the partition, whose leader then logs the start before any write | It covers restarted nodes, which fetch a map. A node that was paused or cut off serves by its old map. |
| Gateways see that mark, and send the job's ID with each commit | The most promising. A write that a gateway sent before the mark arrived still races, so the job must not be listed before all gateways have it. It changes the map and the commit's format. |
