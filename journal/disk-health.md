# Measuring a disk's health

A storage node under `fsfreeze` kept its heartbeats, since they never touched the disk. It stayed healthy for good, and `safe-to-stop` approved stopping one of its peers.

| Option | Verdict |
|---|---|
| Watch the log's syncs | An idle node makes none, and writes to unlinked or unmounted files succeed. Rejected. |
| Stop the heartbeats when a probe fails | Needs no new field, but `status` could not say why the node is down. Rejected. |
| Write, sync and read back one block a second, compare the path with the open file, and report the result and its age | Chosen |

A timeout alone left `safe-to-stop` wrong for its first 5 seconds. The command now counts a node only after a probe that began after the command did.

A full disk passes the probe. Counting it as down would rebuild its replicas on other disks that are probably as full, and keep deletions from it.

## Full disks

- Compaction skipped every file with less than an eighth of garbage, so erasing a tenth of the users freed nothing. A full disk now compacts at a hundredth.
- The first four freed log segments went to the pool for reuse, where the free space did not show. A full disk keeps none.
- A batch is refused as a whole, so a deletion failed whenever it shared one with a put. Separating deletions always would split batches on healthy
  disks too; instead only a refused deletion is sent again, alone.
- Pebble ends the process when it cannot append to its manifest. Blocking that write until there is space would also block the closing of the store,
  which is how a full node gets rid of replicas that were rebuilt elsewhere. The manifest's space is reserved 1 MiB ahead instead.
