# RESTORE-38: a node that was dead during `key-service recover` could not be removed

- **Found by** an independent tester of the operator's tools. After a second node was lost, `partition recover` asked for `node remove --force`, which answered 404.
- **Cause:** the rebuilt records kept the node as a voter, but a removal needed a record with its name.
- **Fix:** from cluster version 4, a removal also accepts a name whose ID a partition lists. It locks that node out.
- **Test:** `TestVoterThatARebuiltStateHasNeverSeenCanBeRemoved` in internal/controller/topology. In the tester's script both commands now exit with 0.
- **Cost:** none.

A tester of the fix found that it also removed such a node without `--force`, although the node kept the only copy of returned writes. That is now refused (`TestNodeThatHasNotRegisteredSinceARebuildIsRemovedOnlyByForce` in internal/controller).

## `status` omitted the node, and a `--blobs-only` node got 404

- **Found by** the same two testers.
- **Cause:** the partitions store only a hash of a node's name, and nothing named a node without partitions.
- **Fix:** the controller keeps the descriptions of the storage nodes in the key archive, beside the policy. `status` and the metrics show those that the records lack as down, and `node remove --force` accepts them.
- **Rejected:** admitting them in the rebuilt controller's first command. A record makes the controller rely on its address, and wait for that node before it raises the cluster version.
- **Test:** `TestNodeThatIsDownDuringARebuildIsListedAndRemovable` in internal/controller.
- **Cost:** when a storage node joins, moves or is removed, the key service logs the list of all of them. The removal's log entry has a new field at cluster version 4.

A tester of that fix found that `node drain` and `node safe-to-stop` answered 404 for such a node, as did `node remove --force` at cluster version 3.
`safe-to-stop` now assesses it like any node that is down, and the other two are refused with the reason. The same test covers the first two.

## What this fix left open

An archive of release 0.4.0 names no storage node, and one that lags may lack the newest. `status` then omits a dead node. If no partition lists it, it gets 404, because its name cannot be told from a typing error.
That remainder is closed by [a later decision](permission-and-incarnations.md).

## `safe-to-stop` approved all storage nodes at once

- **Found by** reading, after `status` was seen to omit running nodes just after a recovery. An omitted key node or gateway counts as down, which can only cause a refusal.
- **Cause:** a partition or volume is checked only once one of its holders has registered with the rebuilt controller. Until then no check objected to any set of storage nodes, although those might be serving.
- **Fix:** the stop of a storage node is refused while it has not registered, or while the replicas of some range are unknown.
- **Test:** `TestNoStorageNodeIsSafeToStopWhileItsCopiesAreUnknown` in internal/controller, which got an approval for all three nodes before.
- **Cost:** a node that has been dead since the recovery is refused too, until it starts or is removed.
