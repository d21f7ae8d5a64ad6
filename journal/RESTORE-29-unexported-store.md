# RESTORE-29: `returned recover` exited with 0 although a retired store had not been exported

**Found by** an independent tester, as a lead.

**Cause.** The job knew only the returned replicas. A retired store that does not open, or a replica whose export has no space, is none yet.

**Fix.** While replicas are missing, the job waits up to 15 s until no node reports such a copy. Otherwise it recovers the others, names the nodes and exits with 1.
`discard --missing` still gives those copies up.

**Test.** `TestUnreadableStoreOutlivesARestoreAndBlocksTheRemovalOfItsNode`.

**Cost.** The controller cannot tell which partitions an unreadable store holds, so any such store fails the command.
