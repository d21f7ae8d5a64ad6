# RESTORE-102: one rolled-back replica undid a finished restore

**Found by** an independent tester of replicas, before the release.

**Symptom.** A restore exited with 0 while one replica was paused. Another restarted on a copy from just before, the third was down, and the restored object got 404 for good.

**Cause.** A rolled-back replica asks the gateways and key nodes which entries they have seen committed. The partition's leader commits a restore itself, so none had seen those. It is the mistake of DISK-41.

**Fix.** From cluster version 6, the result of each task that writes to a partition names the leader's last applied entry, and the controller's node observes it before it counts the task. That covers fills, rollbacks, repairs and merges too. A read of the partition after the task would not do, because a new leader could answer it without those entries.

**Test.** `TestRollbackWhileTheOtherHolderIsDownUndoesNoRestore` failed for three of three seeds without the fix.

**Cost.** One call for the first task in each partition. As with a gateway, the protection ends when that key node restarts.
