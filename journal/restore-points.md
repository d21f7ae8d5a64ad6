# Continuous backup and restore points

**Problem.** The loss of all replicas of a partition lost up to a day of writes, and a faulty release of the application could not be undone.

**Decision.** Every 15 s each leader writes the current state of the keys that have changed, as one more layer of the backup format. A restore point is a manifest whose entries name a backup's index and
the newest such delta. `Reader.ReadIndex` joins the two, so fills, adoption, repairs, drills and verification work unchanged.

## Options

| Option | Why not |
|---|---|
| `backup create` every 15 s | It scans every index, and rewrites all records after 24 layers |
| Archiving the Raft log | A replay needs the whole partition, and an outage of the repository would block truncation |
| A set of changed keys, filled by each write | The [change index](change-index.md) gives the same without a cost in `Apply`, and survives a change of leader |
| A file for each partition and round | A node's partitions share bundles of 16 MiB instead |
| Merging an hour of deltas in the repository | It reads 31 TB a day, or $620 of egress. A rollup reads the cluster instead. |
| The whole chain in each delta, or in the manifests | Up to 52 KB for each partition and round, or 120 MB of manifests to restore one user. Each delta names the 16 before it. |
| Blobs by their ID alone, resolved at the restore | Nothing would show that the blob is missing until then. The writer resolves them from memory, and reads a user's catalog only for old records or above 8 chunks. |

## What the first design got wrong

- **A delta from the new backup's index** would take as long as that backup did. The chain instead keeps the deltas that overlap the new base, and a rollup lands in the same way.
- **A deferred user** must not be newer in the base than in the deltas, so the change of base waits for that user.
- **Sparing all files since the oldest base** misses a blob that a rollup took over from a dropped delta. A prune takes the inventory of the oldest restore point, with the blobs of replaced records.
- **A fill recorded the ID of its restore point.** Repeating `restore latest` would then start every user afresh, because other partitions keep adding points. Each entry has the ID of its last change.
- **A rollback of only the objects that later deltas name** misses what changed during an outage, or in a lost lineage. It compares the partition with the source instead.

## What failed

- A task for each listed user read a block of every layer: a dry run for 10,000 users and 43 deltas had not ended after 4 minutes. One pass for all listed users of a partition takes 3.6 s.
- A rollback to a partial restore point reverted those users to their older copies, and exited with 0.
- The first model test let every backup end between two rounds, so it never kept a delta across a change of base. Two of four planted faults survived until they got tests of their own.

## A time selected a much older restore point

`--at TIME --rollback` took the last restore point before TIME, however old: after an outage of the repository, with the continuous backup off, or past a backup of 0.5.0, whose end is unknown.
It then undid the writes in between, and only the ID in the question showed that.

| Option | Outcome |
|---|---|
| State the gap in the question | Not enough: `--yes` and the HTTP API have no question. The command now prints the gap as well. |
| Refuse if the restore point is over a minute older than TIME | Wrong for an idle cluster, whose rounds write no restore point. |
| The same, counted from the last round that found no change | Chosen, also for `--overwrite` and dry runs. The archiver has that time for the newest restore point, and the next one stores it. An ID instead of the time accepts any gap. |
| Select a backup of 0.5.0 by its start | Rejected: it may have writes from after TIME, which are those that the operator is undoing. |

A controller that fails over forgets the rounds without changes. If its first round has a change, a time in that idle period is refused, although nothing is missing.
`TestRollbackToATimeIsRefusedOnlyIfEarlierWritesMayBeUndone` fails with a limit of an hour.

The first version counted from the round even if the restore point was partial. After one storage node could not write the repository for 80 s, it printed a gap of 4.7 s, and `--overwrite`
reverted 8 of 24 notes to contents that were 90 s old. The gap now begins at the oldest copy in the source. The selection does not know which users will be restored, so a time is also refused
for users whose copies are current, and for a rollback, which would skip the others. The ID accepts that.

## Damaged deltas and rollups

`TestDamagedDeltaOrRollupRestoresNoWrongRecord` deletes, truncates or alters one file of a chain with rollups. In 300 seeds of 60 such files, each restore failed, or imported no outdated record and reported every user
who lacked one. It fails if the restore does not report a damaged segment. A leader keeps extending a chain whose description is damaged, because it has that in memory: the next rollup or leader finds it, and starts from the base.

Until then `status` shows a current recovery point. No existing read finds that damage sooner: the read-back covers only the newest delta, and scheduled verifications skip restore points.
Reading one earlier description in each round would take as long as the next rollup, and reading all would cost up to 290 requests for each partition and round. `backup verify latest` finds it, `status` then reports damage,
and the next backup ends it (`TestVerificationReportsADamagedDeltaAndABackupReplacesIt`).

## Cost to the main job

The app workload at 39,300 writes/s on a quiet 32-core machine, with the repository on tmpfs, which stands for another machine. Three runs of 30 s each, alternately:

```sh
SHREDSTORE_CONTINUOUS_BACKUP=15s SHREDSTORE_BACKUP_REPOSITORY=/dev/shm/repository \
  scripts/benchmark.sh --workload app --rate 80000 --warmup 9s --duration 30s --photo-lifetime 60s
```

| | Off | Every 15 s |
|---|---|---|
| Write p99, ms | 42.0, 17.3, 17.5 | 18.4, 17.4, 17.8 |
| Write p99.9, ms | 73.2, 20.9, 22.9 | 27.4, 23.7, 21.6 |
| Cores that the cluster used | 15.5, 14.3, 15.0 | 14.8, 15.0, 15.4 |
| Duration of a round | | 4.4 to 7.5 s, so the recovery point was at most 23 s old |

The difference in CPU is within the spread of the runs. In profiles on a busy machine, deltas took 16% of the storage nodes' CPU, or about 15 µs for each write: a third to read the values,
one system call each, a quarter to scan the index, and the rest to encode, hash and write. Keeping the entries of the scan for blobs, instead of scanning again for the records, saved about 12% of that in one pair of profiles.

Not measured: a rollup beside the load, the TLS and MD5 of an S3 repository, and values that have left the page cache. A rollup reads the whole index of its partition once an hour, because the change index covers two minutes.

## A rollback's undo point was damaged

A tester damaged one bundle and rolled back to an earlier time, as the manual advises. The rollback exited with 0, but its undo point needed that bundle, so the objects of that round, intact in the cluster until then, were lost.

| Option | Outcome |
|---|---|
| Refuse while `status` names a damaged file | Misses damage that nothing has read yet |
| Verify the undo point first | Reads the whole repository for `--all` |
| Each task reads from the undo point the objects that it would replace or delete | Chosen. It leaves the users for whom that meets a damaged file, and reports the file, so the next backup replaces it. |

A rollback now also reads the bytes that it replaces, which was not timed. An object that the cluster itself had lost stops nothing.
`TestRollbackLeavesTheUsersForWhomItsUndoPointIsDamaged` lost its object before, with a damaged segment, description or blob.
