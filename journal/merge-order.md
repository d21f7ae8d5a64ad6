# Restores, forced discards and the order of versions in a merge

An independent test of the [merge by stamps](stamps.md) found three faults. The model had missed them, because it had no restore, no discard and no write before versioning, and did not check the order of versions.

| Fault | Cause | Fix |
|---|---|---|
| `restore EARLIER --range` after a damaged backup hid a replica's deletions | Every added version got a `restore` stamp, which outranked all earlier deletions | `Apply` sets it only if the partition covers the version. A tombstone that the restoring copy does not cover is compared with the write. |
| A lagging replica undid a deletion of one that was discarded by force | The comparison stored neither tombstones nor coverage for an object with other changes | It stores the tombstones. A forced discard also adds inexact coverage for those objects, so an older replica's versions are left for an export. |
| A null version sorted below an earlier returned one | Only the newest version was compared with the others | Each version that one copy lacks is compared. The object is left. |

## Options

| Question | Rejected | Because |
|---|---|---|
| Restores | Only comparing tombstones with the write | A purged deletion is still hidden: 2 of 500 seeds fail |
| | Never setting `restore` | A replica that had purged the deletion would undo an operator's restore of a deleted object |
| Discards | Only storing the tombstones | A later write replaces the tombstone at the current key, and others are purged: 4 of 500 seeds fail |
| | Exact coverage | A second replica with the discarded writes would have them dropped without a report |
| | Inexact coverage after every comparison | `export`, or a refused discard, would make `recover` leave more objects. So the discard names its replicas in a second comparison, after the confirmation. |
| Order | Giving the null version another sequence | Only a gateway has the key for that |

The model now has all of these, and passed 20,000 seeds once. With the earlier check of the order, 24 of 3,000 seeds failed. Its first form discarded a random replica, and noticed the missing coverage in only 1 of 3,000 seeds; it now discards the last one.

A dropped version left a tombstone with its `restore` stamp. Once an earlier deletion can drop it, that tombstone would hide a write between the two, so it now has the stamp of the write.

## A restore after a client's deletion

A restore overwrites the tombstones of the versions that it adds. So that their deletions still outranked a returned replica's writes, it was a new write of all versions once a client had touched the object.
In the simulation, that brought back a version which only the replica had deleted.

| Option | Outcome |
|---|---|
| Every version keeps its stamps | A replica's write would replace a restored null version although a client had deleted it later, and a replica's deletion would drop a version that was deleted again and then restored. |
| `Apply` finds the tombstone, and stamps that version with the restore | Not deterministic: each replica purges its own tombstones. |
| The importer marks that version, and `Apply` stamps it | Needs a reserved stamp in the log and in staged records. It would also hide the writes of an incarnation between the deletion and the restore. |
| That version takes the stamp of its tombstone | Chosen. It outranks exactly what the deletion did, and changes no format. |

The model now restores deleted versions too, and 4 of 500 seeds fail if they keep their stamps. It also checks the objects whose changes a forced discard has lost, which it had skipped: each version must be
as in the replay of the other requests, or absent if a lost request has removed it.

Three of 20,000 seeds then failed. The oracle was wrong in all three, because it dropped the later tags of a version that a restore had given another stamp. Two also showed an older fault: if the partition
had a version that the replica had removed and restored, the merge did not store the `restore` stamp. A lagging replica from between the two then dropped the version. The merge now stores that stamp, and 20,000 seeds passed once.

## Limits

- In one random run, 3 of 400 objects came back whose versions had been deleted by ID under release 0.4.0, after the restore. That release returned 204 for an absent version and committed nothing, so no later release can know of the request.
  A reduced case returns the version with 0.4.0, and not with 0.5.0, which stores a tombstone. The only alternative is to leave every returned write of such a partition.
- After `discard --missing` the partition purges its tombstones, and a tombstone of release 0.5.0 has no stamp. Nothing then tells which versions a client has deleted, so a restore is a new write of all of them.
  A replica's deletion of one is ignored, which keeps a version too many. Keeping the stamps would instead drop a version that was restored on purpose.
- A forced discard through the API records nothing, unless a dry run with `discarded_ids` precedes it.
