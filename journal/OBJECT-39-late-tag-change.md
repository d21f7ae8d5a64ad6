# OBJECT-39: a late tag change brought back an expired object

Closed in 0.6.0 by [committed expiry](committed-expiry.md). What follows describes 0.5.0.

- **Found by** an independent tester of request histories. A gateway paused over midnight inside DeleteObjectTagging. Objects that had got 404 for 2 s were readable again.
- **Cause:** the commit depended only on the record's revision, which an expiry does not change. Conditional writes, new versions, deletions of versions and completions had the same gap.
- **Fix:** a commit carries a deadline, the next expiry time of any record that its plan has read. From then on the leader makes it fail like a condition, and the gateway plans it again.
- **Test:** `TestCommitIsRefusedFromItsDeadline`, `TestCommitDeadlineIsTheEarliestExpiryOfTheResolvedRecords`, and the tester's script.
- **Cost:** a flag and 5 bytes in such a commit, from cluster version 4. A commit whose deadline has passed by either of the leader's clocks waits for one poll of the controller.
- **Wrong guess:** the leader's last reading of the cluster time alone. It can be a minute old, and the script, which steps all clocks, still brought back 88 objects.
- **Still open:** as in [OBJECT-30](OBJECT-30-late-rule-removal.md), an object comes back if its time falls between the proposal and its commit, or between the clocks of the reading gateway
  and the leader, and a read is served in between. That file says what a fix needs.
