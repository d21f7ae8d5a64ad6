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

## Limits

- In one random run, 3 of 400 objects came back whose versions had been deleted by ID under release 0.4.0, after the restore. That release returned 204 for an absent version and committed nothing, so no later release can know of the request.
  A reduced case returns the version with 0.4.0, and not with 0.5.0, which stores a tombstone. The only alternative is to leave every returned write of such a partition.
- A restore that adds an object after a client has deleted one of its versions in the new partition is a new write of all of them, and so outranks a replica's deletion of another.
- A forced discard through the API records nothing, unless a dry run with `discarded_ids` precedes it.
