# DISK-9: a drain and a removal gave up the only copies of photos

**Found by** an independent tester of blob storage.

**Symptom.** Two nodes acknowledged a photo and went down. After the volume was rebuilt from the third, both counted as drained, and `node remove` succeeded.

**Cause.** The assessment saw unassigned replicas only on live disks, and ignored `Record.Unmerged`.

**Fix.** A disk in `Unmerged` counts as a replica of its node, and makes the node unsafe to stop or remove.

**Test.** `TestNodeWithAnUnmergedReplicaIsNeitherDrainedNorSafeToRemove`.

**Cost.** Removing such a node needs `--force`.
