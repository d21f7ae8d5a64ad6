# DISK-17: one of three blob nodes could be drained

**Found by** an independent tester of blob storage.

**Symptom.** The drain never ended, and new photos got two replicas.

**Cause.** The guard counted only the nodes that can hold partitions.

**Fix.** The leader refuses a drain that leaves fewer than three nodes with blob disks. Drains are checked one at a time.

**Test.** `TestDrainNeedsThreeOtherNodesWithDisks`.

**Cost.** None.
