# Four caveats of the manual that hid faults under defaults

| Caveat | Fault | Fix | Test |
|---|---|---|---|
| Returning all old disks at once loses the restored partitions | The manual advised a second restore. That exited with 0, and dropped every write since the first, although the displaced directories still had them. | The restore is refused while a node has lost a voter and keeps a returned replica of an earlier incarnation instead. `--discard-minority` overrides that, as for any replica that may survive. | `TestDisksThatReturnTogetherCostNoWriteSinceTheRestore` |
| A default `migrate` ignores differing metadata | It counted an object with the same ETag as unchanged, and exited with 0. | It compares every existing object, as `--check` does. | `TestMigrationFromFirstCopyToCutover` |
| A restore may undercount | A task's counts are lost with its leader, and the next attempt counted its objects as existing. | An object counts as restored if it has the backup's ciphertext from an entry after the start index. | `TestRepeatedImportCountsTheObjectsOfItsEarlierAttempt` |
| Sweeps stop until `discard --missing` | Only `status` said so. | Two gauges, and the alert `ShredstoreSweepsSuspended`. | test/alerts |

**Options not taken.**

- Refusing the old store at its registration would keep no partition up, because the operator has stopped the nodes and replaced their directories by then. It would also block the export of the returned replicas if the displaced directories are gone.
- Counting in the partition's replicated state would be exact for repaired versions too, but adds a field to every commit of a restore.

**Cost.** A repeated `migrate` reads the headers and tags of each object on both sides. On 100,000 objects of 0.5.0 the listings alone took 2.8 s, and `--check` took 27 s. A restore makes one more read of the local index for each object that it skips.

**The guard refused too much at first.** It also refused the procedure of the manual of 0.5.0 when a backup had every write since the restore, as in the script of RESTORE-16. Now the last complete backup passes
if the controller's leader is older than it, no restore has followed it, and no heartbeat interval that began after it had a write (`TestDisksThatReturnTogetherAfterABackup`). Accepting any backup of the
displaced incarnation would have dropped up to a day of writes. A backup's pins no longer count as writes: they failed 2 of 3 runs of the script. A write in the heartbeat interval of the backup's start, or in the last one before the nodes stop, escapes the guard. It stays on the displaced
directories, which count as missing replicas, and `returned recover` brings it back. [That exception has since been deleted](RESTORE-83-second-restore-drops-last-write.md).
