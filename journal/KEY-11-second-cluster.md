# KEY-11: key nodes on empty mounts created a second cluster

- **Found by** an independent tester of the key service. With a read-only token directory, as under the systemd unit, nodes on empty mounts created the cluster again, and acknowledged writes and erasures that later vanished.
- **Cause:** two absences counted as proof of a first start: that of a marker which could never be written, and that of an archive in an unmounted directory.
- **Fix:** creation needs positive evidence. Either the start marker's path is writable and not on tmpfs, or the archive's location is demonstrably present and has no archive. For a directory, that takes a permit file from `init`, which the first leader deletes, or `key-service confirm-archive`. The unit keeps the marker outside the data's mount, with `--start-marker`.
- **Tests:** `TestEmptyMountsCreateNoSecondClusterWithoutAStartMarker` and `TestConfirmArchivePermitsAFirstStartWithoutAStartMarker` in test/keyservice. The unit was checked with `systemd-analyze`, and not run.
- **Cost:** a new cluster whose tokens are read-only needs `--start-marker` if it has no repository, or a directory that `init` did not see. A host whose marker is on storage that a restart discards, such as a container's writable layer, needs that flag too.

**Still open,** from a tester of the fix: if `init` ran before the repository's first mount, its creation permit stays in the mount point. With an unwritable start marker, empty mounts then still create a second cluster. Proposed: drop the permit.
