# RESTORE-29: `returned recover` exited with 0 although a retired store had not been exported

**Found by** an independent tester, as a lead.

**Cause.** The job knew only the returned replicas. A retired store that does not open, or a replica whose export has no space, is none yet.

**Fix.** While replicas are missing, the job waits up to 15 s until no node reports such a copy. Otherwise it recovers the others, names the nodes and exits with 1.
`discard --missing` still gives those copies up.

**Test.** `TestUnreadableStoreOutlivesARestoreAndBlocksTheRemovalOfItsNode`.

**Cost.** The controller cannot tell which partitions an unreadable store holds, so any such store fails the command.

**Missed at first.** An independent tester of the merge got exit code 0 while the node was down and the controller had restarted, since the count was only in the leader's memory.
From cluster version 4 the controller commits it with the node's returned replicas, at the cost of one entry for each change. `node remove` and `drained` had the same gap, and use the same count.
Test: `TestKeptCopiesOfAStoppedNodeSurviveAControllerRestart`.

**Rejected.** Naming every node without a heartbeat would fail the command whenever any node is down.
