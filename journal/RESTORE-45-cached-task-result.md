# RESTORE-45: `returned recover` merged only the later of two incarnations

- **Found by** an independent tester of the operator's tools, also in 0.4.0. A partition was replaced twice, and replicas of both earlier incarnations returned. `recover` exited with 0 and doubled its
  counts, and `discard` then deleted the only copy of the older incarnation's writes.
- **Cause:** a storage node kept a finished task's result for 5 s, by job, kind, partition and range. The tasks for the second incarnation had the same key, so they got the first one's results and never ran.
- **Fix:** a node forgets a task once it has returned the result. The key of a merge also names the incarnation, for a result that was never fetched.
- **Test:** `TestLaterTaskOfAJobDoesNotGetTheResultOfAnEarlierOne` in internal/backup, and the tester's script.
- **Cost:** a task whose result is lost in transit runs again, as it already did on another node or after 5 s.
