# Permission does not outlive an incarnation

**Problem.** After a loss, something resumed because no surviving record forbade it, although the lost records may have. The known issues RESTORE-37, 38, 52 and 53 and OBJECT-36 each had a script.

**Rule.** Nothing resumes unless a surviving record proves that it may, or an administrator says so.

## Replicas after `key-service recover`

1. The incarnation that the key archive names runs.
2. A later one has served nobody, because it waits for the archive. It runs only in the key incarnation that follows the one which began it. Any controller in between may have served the archived group, which needs no write of the archive (RESTORE-53). The key incarnation is in the seal stores, so this needs no record, and replaces `MinSuccessors`.
3. An archive of 0.4.0 or earlier, and one that was recovered across a gap or a rollback, proves nothing (RESTORE-37). All ranges are then *unconfirmed*, and no replica runs until `partition adopt` takes the latest registered incarnation of each.

The key service marks the controller's state as outdated in the first command of the new incarnation, and the controller keeps the unconfirmed ranges in that state. So no archive ever lacks both, and the adoption needs no write of the archive.

| Option | Why not |
|---|---|
| Run only the archived incarnation, and let `partition recover` choose a stopped survivor | It passed the script of RESTORE-53 in a prototype. But every recovery that a key loss interrupts would need a second command, and a second way to describe and rebase a replica. Rule 2 keeps those automatic. |
| Adopt by itself once all voters of a group have registered | That rules out a `partition recover`, but not a restore after the loss of all three disks. |
| Wait for the archive before serving the archived group | A repository outage would stop a recovered cluster. |

Two consequences of stopping all replicas were found by reading. A restore took the storage tier for new and would have replaced intact partitions; it now asks the nodes for stopped replicas. And a node
would have switched to a retired store, because nothing ran on its current one; the controller now counts adoptable replicas as indispensable.

**Cannot be fixed.** If only absent disks know of a later incarnation, the present disks and the archive are byte for byte those of a cluster without it. The loss then takes an explicit confirmation.

## Nodes that the archive lacks (RESTORE-38)

Partitions store only the hash of a node's name. `status` now lists such a node by its ID, and says that its list may be incomplete until the adoption. `node remove --force --unlisted` locks out a name that nothing lists.

The first design gave a node data only once the archive named it. That was not built: a repository outage would then prevent the replacement of a dead node, which risks data to improve a listing.

**Tests.** internal/controller/adoption_test.go, `TestIncarnationThatLostARebuildDoesNotRunAfterTheNext` and `TestUnarchivedIncarnationRunsOnlyInTheNextKeyIncarnation`.
