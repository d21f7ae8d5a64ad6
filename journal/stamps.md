# Stamps and coverage

**Problem.** The merge of returned replicas reconstructed an order that nothing had stored. It used revisions, four kinds of marker tombstones, lists of changes in backups and a second read
of the backup. Over a dozen bugs had been fixed in it, some of them regressions of other fixes, and [RESTORE-26](RESTORE-26-returned-versions.md), [47](RESTORE-47-recovered-version-deleted.md) and
[48](RESTORE-48-late-replica-undoes-deletion.md) were open. The manual listed 17 kinds of objects that it left.

**Decision.** Each command has a stamp, and each copy a coverage (formats (`internal/api/storageapi`)). `stampmerge.MergeObject` is a pure function of two copies.

## Options

The model in `stampmerge` mixes up to four incarnations, lagging replicas, deposed leaders, purges, interrupted merges and merge orders, on real records. Its oracle replays the requests.

| Design | Seeds that fail |
|---|---|
| This one | 0 of 60,000, once; the test runs 3,000 |
| A total order without coverage | 38 of 500 |
| One log position instead of a vector | 48 of 500 |
| Purges in a later incarnation that the coverage does not record | 72 of 500 |

In that run it left 8.6% of its objects unordered. The model checks that each of those had a change of tags, a purge in a later incarnation, or one of the [later cases](merge-order.md). It has no expiry, uploads or settings; tables of scenarios cover those.

| Question | Chosen | Rejected |
|---|---|---|
| Who knows that a put continues a version | `Apply`, from the commit's conditions and the label | The gateway, which would have to read stamps with every record and be trusted with them |
| When a partition begins stamps | With its first dated batch | A command of the leader, which the first writes of a new cluster would precede |
| Tags on a version that the other copy had replaced or deleted | The object is left | The replay, which silently drops an acknowledged request that may have been meant to stop an expiry |
| A restore that adds an absent object | It keeps the backup's stamp for its rank, and gets a second one if the partition had removed it ([later faults](merge-order.md)) | A new write, which would hide the newer copy in a returned replica |
| Objects that a merge has left | They are exceptions of the added coverage, in at most 1,024 spans | Adding no coverage then, which keeps RESTORE-48 after `discard --force`; adding all, which turns them into deletions |
| Data of earlier releases | Term 0, used only if one log provably contains the other | Keeping the old merge for it |
| Bucket settings | One stamp | One for each setting, which needs the user's key |

## What went wrong

- The first rule trusted an older tombstone as proof that nothing had been purged from a slot. A merge can store such a tombstone after the purge. One of 5,000 seeds found it.
- Four of 60,000 seeds then failed because the model never repeated an interrupted merge, whose coverage is not stored. That was the model's fault.
- The shortcut that skips an object whose stamps are all covered ignored tombstones, so a majority no longer undid the deletion of a deposed leader ([RESTORE-57](RESTORE-57-uncommitted-deletion-blocks-recovery.md)).
  The model does not contain the shortcut. Reading found it, and `TestUncommittedDeletionsOfADeposedLeaderYieldToAMajority` failed before the fix.
- A survivor applies the end of its log without its splits, so it would have covered indexes of a child's log. `Departure` limits that.
- A write while versioning is suspended leaves a tombstone with its own stamp, so a deletion must be strictly later than the write that it removes.

## Cost

| Change | Lines of Go added and deleted, without tests |
|---|---|
| Stamps and coverage in the formats, `Apply` and backups | +1,162, −51 |
| The merge | +1,409, −1,896 |
| `partition returned export` | +756, −32 |
| RESTORE-35 | +186, −68 |

So the code grew, where the design had expected 900 lines less. About 290 of the new lines only give an order to the data of earlier releases.

A plain PUT stores nothing and reads nothing more, but the structures of a record are 80 bytes larger. A versioned PUT reads one more index entry in `Apply`. A moved, tagged or restored version stores
5 to 20 bytes for each stamp, as does each item of a backup. The state grows by about 12 bytes with each change of leader, without a bound. None of this was timed.

Where an earlier release wrote both copies, more objects are left than 0.5.0 left. They can be exported.

## Limits

A replica whose log had diverged by a rollback of all disks could reuse a term and an index, until [K2](K2-diverged-replica-after-many-terms.md) was fixed.

## An index of changed keys

Change cursors and restore points need the keys that changed after a position. They select by revision, because a merged or restored record keeps an old stamp and is still a change.
See [the change index](change-index.md).
