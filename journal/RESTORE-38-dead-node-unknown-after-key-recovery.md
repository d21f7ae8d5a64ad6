# RESTORE-38: a node that was dead during `key-service recover` could not be removed

- **Found by** an independent tester of the operator's tools. After a second node was lost, `partition recover` asked for `node remove --force`, which answered 404.
- **Cause:** the rebuilt records kept the node as a voter, but a removal needed a record with its name.
- **Fix:** from cluster version 4, a removal also accepts a name whose ID a partition lists. It locks that node out.
- **Test:** `TestVoterThatARebuiltStateHasNeverSeenCanBeRemoved` in internal/controller/topology. In the tester's script both commands now exit with 0.
- **Cost:** none.

The script also expects `status` to list the node, and still fails on that. The partitions store only a hash of the name. `status` counts them as under-replicated, and `partition list` shows the hash.
