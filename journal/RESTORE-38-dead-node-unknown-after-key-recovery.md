# RESTORE-38: a node that was dead during `key-service recover` could not be removed

- **Found by** an independent tester of the operator's tools. After a second node was lost, `partition recover` asked for `node remove --force`, which answered 404.
- **Cause:** the rebuilt records kept the node as a voter, but a removal needed a record with its name.
- **Fix:** from cluster version 4, a removal also accepts a name whose ID a partition lists. It locks that node out.
- **Test:** `TestVoterThatARebuiltStateHasNeverSeenCanBeRemoved` in internal/controller/topology. In the tester's script both commands now exit with 0.
- **Cost:** none.

A tester of the fix found that it also removed such a node without `--force`, although the node kept the only copy of returned writes. That is now refused (`TestNodeThatHasNotRegisteredSinceARebuildIsRemovedOnlyByForce` in internal/controller). A `--blobs-only` node still gets 404: no record names it, so its name cannot be told from a typing error.

The first script also expects `status` to list the node, and still fails on that. The partitions store only a hash of the name. `status` counts them as under-replicated, and `partition list` shows the hash.
