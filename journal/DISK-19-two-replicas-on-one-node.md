# DISK-19: two replicas stayed on one node after a takeover

**Found by** an independent tester of blob storage.

**Symptom.** On a shared host, `status` was healthy while `safe-to-stop` refused the node for good.

**Cause.** Placement compared only hosts and zones.

**Fix.** Sharing a node is the worst conflict, and such a volume counts as under-replicated.

**Test.** `TestReplicasOnOneNodeAreSeparatedOnASharedHost`.

**Cost.** None.
