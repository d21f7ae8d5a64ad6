# RESTORE-65: a restore undoes writes that precede its late start

**Problem.** This is the exception that [RESTORE-59](RESTORE-59-start-precedes-the-job.md) left. A partition without a majority could not give its start index at the submission, and the job was
listed anyway. When the partition returned, the waiting writes raced with the job's next attempt. In three runs with paused processes, the restore undid 38, 2 and 0 of 40 acknowledged writes.
A job that waited for another restore had the same fault without any failure: it undid everything that clients wrote while it was listed as waiting.

**Decision.** No index that is read after the job exists is used for a partition that serves users.

1. The controller refuses the submission, with 503 `JobNotAccepted` and the reason, until each partition of the selected users has given its index. The client repeats it for two minutes,
   which is how long the job used to wait.
2. A restore of all users is accepted beside partitions without a majority, because it may have to re-create them. Those get the index 1, which precedes every write. If one returns instead, the job
   fails before it imports anything.
3. A job keeps its indexes while it waits for another restore. The imports of that one then count as changes by clients, and are kept. That is the correct result without `--overwrite`, for other
   users, and for the same backup. In the remaining case, and if the other restore may fill a partition that gave no index, the submission is refused as in rule 1.

**Why it holds.** Each index is an applied index that was read before the submission was proposed. A request that is sent after the job is visible gets a later entry, and the import's commit is
conditional on the absence of such an entry for its object. Neither clocks nor the write path take part.

| Option | Why not |
|---|---|
| Skip the late partitions, restore the others, and exit with 1 | The operator would have to repeat the command for exactly the skipped users. A result lists at most 20 ranges and joins the closest, so `--overwrite --range` would hit other users. |
| Only add absent objects in a late partition | It undoes deletions. |
| Keep a lower bound of the start, and report the objects that changed between it and the late index | Heartbeats carry no index, and a partition records the deletion of an absent object only from the job's own command on. |
| Refuse with `ErrUnavailable` | The gateway retries that for as long as the client's attempt lasts, so the operator would see a timeout and no reason. |
| Refuse every restore while another is unfinished | Programs that queue one restore for each user would break. |
| The surviving node records the start when a leader is elected | The returning majority needs neither its vote nor its log. |
| The start is the last entry of the term that the survivor reports | The survivor may lag, and a paused leader can continue its term. |
| The start is the last batch that is dated before the submission | Deletions are only recorded for the job from its own command on, and clocks would decide what is kept. |
| The placement map marks the partition, whose leader then logs the start before any write | It covers restarted nodes, which fetch a map. A node that was paused or cut off serves by its old map. |
| Gateways see that mark, and send the job's ID with each commit | It changes the map and the commit's format, and the job still could not be listed before all gateways have the mark. |

**Wrong guess.** RESTORE-59 rejected a refusal, because a restore of all users must run beside lost partitions, and because the manual promises two minutes of tolerance. Rule 2 meets the first
objection, and the client's retries meet the second. All five options that were examined then tried to find the start afterwards, although it is enough not to announce it early.

**Other jobs, from reading.** `returned recover` orders by stamps and uses its indexes only for counts. `--lost-only` imports only users who are not served yet. Backups, verifications and prunes
write nothing to partitions.

**Tests.** Before the fix, the three scenarios of test/simulation/restorestart_test.go in which clients write beside an accepted job each lost 10 of 10 writes and 10 of 10 deletions (seed 1).
internal/backup/acceptance_test.go has the rules, and test/backup/restorestart_test.go the paused processes.

**Cost and limits.** A program that calls `POST backup-jobs` itself must repeat the 503. A restore that conflicts with a long one is refused after two minutes, where it used to wait in the queue.
Below cluster version 5 the older nodes cannot log the indexes with the submission, so a job starts as in release 0.5.0.
