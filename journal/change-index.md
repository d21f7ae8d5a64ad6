# The change index

**Problem.** Change cursors need the keys of one user that changed after a log index, and restore points those of a partition. Every index entry has its revision, so a scan with a filter
answers both, but it took 42 to 46 ms for 20 changes among 200,000 records. Listings avoided that with a log in memory, which existed for 16 users of a partition, only on its leader, and only
for changes after a first slow scan.

**Decision.** Keep the scan, and let it skip what has not changed. Nothing is stored.

1. The engine already listed the users of each ingested table for reclamation. Checkpoints of the last two minutes map a partition's durable index into that list.
2. A user with 1,000 entries or more has a zone map: the highest revision in each run of 64 keys. A flush raises it. Reclamation reads every user after a start or a snapshot, and
   builds the maps that are missing, so followers have them too.

Both belong to the node and not to a partition, so a split touches neither. Where one is missing, the scan reads more and gives the same answer. The log in memory is gone.

## Options

| Design | Cost of a write | Why not |
|---|---|---|
| This one | Nothing in `Apply`, and one map lookup in the flush | |
| An index entry `user revision key` for each write | An estimated 55 bytes beside 150, and its later deletion | Not built. It needs a format, a collector and a horizon of its own |
| That entry only for large users | The same, for their writes | Not built. It also needs a backfill, and gives keys in the order of revisions, so each page of a scan in key order would read all changes |
| The changed keys of each flush, in memory | 16 bytes for two minutes | Not built. A typical user fills one index block, so a key costs the same read as its user |
| Block properties of Pebble | | They [cannot see values](value-storage.md#what-failed) |

## Measurements

`go test ./internal/storage/engine -run - -bench 'ScanChanges|FlushWithZoneMaps' -benchtime 10x -count 3`, on a busy machine, with the index in memory:

| Case | Without zone maps | With them |
|---|---|---|
| 20 flushed changes among 200,000 records | 41.7 to 45.6 ms | 0.33 to 0.38 ms |
| Applying and flushing a write, 100 of 100,000 users large | 2.50 to 2.61 µs | 2.48 to 2.74 µs |
| The same, all users large, with two zones each | | 2.39 to 2.82 µs |

The maps take 0.25 bytes for each record of a large user, and the checkpoints keep at most 64 MiB alive.

## Limits

- After a restart, a scan of a large user reads all its entries until that scan or the first reclamation pass has built the map.
- A reader of a partition whose position is older than two minutes of writes, or than the node's start, reads all small users once.
- A map that was built after a view opened may lack a tombstone that has been purged in between, so that view does not use it.
