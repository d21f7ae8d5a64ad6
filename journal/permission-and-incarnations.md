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

## Migrations

An open migration may replace objects only because any other client's write would have ended it. Two things broke that: a merge that brought the open state back beside writes which never saw it (RESTORE-52), and
the command of 0.4.0, which recorded no state (OBJECT-36).

The encrypted settings now hold the incarnation in which the migration was permitted. With another one, or with only the tag of 0.4.0, the gateway refuses the user until a run with `--assume-unused` renews it.
An absent field reads as the first incarnation, so a migration that is under way at the upgrade needs the flag only on a partition that has been restored or recovered. The first design asked for it always.

| Option | Why not |
|---|---|
| Let the merge look for a client's write, as it did | It cannot decrypt the settings, so it missed migrations, and it ended others needlessly ([RESTORE-58](RESTORE-58-second-recover-ends-migration.md)). |
| Continue, but only add objects | That brings back what the app has deleted. |

**Cost.** A restore of lost partitions now interrupts the open migrations of users whom the app has not touched, too.

## Tests

`TestReturnedMigrationContinuesOnlyForUsersAssumedUnused` in test/backup, `TestGatewayResumesNoMigrationOfAnEarlierReleaseByItself` in test/migration, internal/controller/adoption_test.go, `TestIncarnationThatLostARebuildDoesNotRunAfterTheNext` and `TestUnarchivedIncarnationRunsOnlyInTheNextKeyIncarnation`.
