# RESTORE-69: one hung disk or mount stopped the restore points of partitions that had failed over

**Found by** an independent tester of restores.

**Symptom.** The partitions had new leaders, but no restore point for 20 minutes.

**Cause.** The hung node answered each poll with "running", and a range with a running task was offered to no other node.

**Fix.** Each round offers such a range to another replica. The first result that extends the current chain wins, and a task without remaining ranges is canceled. A backup abandons its copy on a node that is down after 20 s without progress.

**Test.** `TestRecoveryPointAdvancesBesideADiskThatHangsDuringARound`. The script with the hung disk is a race, and passed in its one run on 0.6.0; that with the hung mount failed there.

**Cost.** One more RPC in each round while a task is slow. A node with a hung mount still keeps its leaderships.
