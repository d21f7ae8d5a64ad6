# RESTORE-11: a drain and a removal dropped returned replicas

**Found by** independent testers of backups and of operations.

**Symptom.** A node with the only copy of a note counted as drained, and `node remove` succeeded without `--force`.

**Cause.** Both counted only assigned replicas and volumes.

**Fix.** Returned replicas, retired stores and replicas that wait for a verdict keep a node from being drained or removed. `node drain` refuses at once if they need a command.

**Test.** `TestUnreadableStoreOutlivesARestoreAndBlocksTheRemovalOfItsNode`.

**Cost.** One more field in the heartbeat.
