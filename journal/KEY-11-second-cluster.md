# KEY-11: key nodes on empty mounts created a second cluster

- **Found by** an independent tester of the key service. With a read-only token directory, as under the systemd unit, nodes on empty mounts created the cluster again, and acknowledged writes and erasures that later vanished.
- **Cause:** two absences counted as proof of a first start: that of a marker which could never be written, and that of an archive in an unmounted directory.
- **Fix:** creation needs positive evidence. Either the start marker's path is writable and not on tmpfs, or the archive's location is demonstrably present and has no archive. For a directory, that takes a permit file from `init`, which the first leader deletes, or `key-service confirm-archive`. The unit keeps the marker outside the data's mount, with `--start-marker`.
- **Tests:** `TestEmptyMountsCreateNoSecondClusterWithoutAStartMarker` and `TestConfirmArchivePermitsAFirstStartWithoutAStartMarker` in test/keyservice. The unit was checked with `systemd-analyze`, and not run.
- **Cost:** a new cluster whose tokens are read-only needs `--start-marker` if it has no repository, or a directory that `init` did not see. A host whose marker is on storage that a restart discards, such as a container's writable layer, needs that flag too.

A tester of the fix ran `init` before the repository's first mount. The permit stayed in the mount point, `confirm-archive` let the cluster start without it, and empty mounts later created a second one.
The key token now records that `init` wrote a permit. Without a start marker, only that permit then allows the creation, which deletes it. If a mount hides it, the nodes ask for a new `init`.
Dropping the permit, as the tester proposed, would have stopped every first start with read-only tokens and a directory repository.
Test: `TestConfirmationDoesNotReplaceAHiddenCreationPermit`. The tester's script expects the start that is now refused, so a copy of it follows the nodes' advice first.
