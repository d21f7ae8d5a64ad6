# Backups: one file per blob, and record layers by user

**Problem.** The [first format](backups.md) put photos inside each partition's stream. Calculated for 2 PB, its periodic full copies added 29 TB to each night's 20, restoring one
user read 334 GB, and a deleted photo stayed for up to 128 days. One bad byte refused a whole restore and made the next backup full. [The measurements](capacity-measurements.md#backups)
has the measurements, and the last section here compares both formats.

## Packs or one file per blob

| Option | Outcome |
|---|---|
| Packs of 64 MiB | 32 times fewer files. But a deleted photo must leave within 14 days of its last backup. With 1% deleted each day, 99% of the packs get a hole within 14 days, so nearly all 2 PB would be rewritten each fortnight. Rejected on paper. |
| Packs only for small blobs | Two mechanisms, and those blobs would still be copied again. Of the notes in the app workload, 16 in a million exceed the 64 KiB at which blobs start. Not built. |
| **One file for each 8 chunks of a blob** | Chosen. Requests cost about 5% of what the storage does (calculated). A directory took 2,000 files/s from one process. |

## Names

The first sketch named a blob file by user and blob ID alone, and reused any file that existed. Then a prune on a paused node could delete an orphan just after a later backup had
adopted it, and no lease closes that gap. So a name includes the job that wrote the file, and a backup finds older files only through a manifest or checkpoint, which a prune keeps.
The same rule makes authentication possible: the first format chose its parent layer from a listing, which anyone with write access could add to.

## What a prune reads

| Option | Outcome |
|---|---|
| Mark every blob that a kept layer mentions | Simple, but keeps a deleted photo until its layer is compacted: 6 days more on average, or 120 TB. |
| A complete list of blobs in each backup | 94 GB a night, whatever has changed. |
| Merge only the layers that an older backup lacks | Wrong if a backup does not extend the previous one, and the mistake would delete data. |
| **A catalog of changes beside the records, merged for each kept backup, with decoded segments cached** | Chosen. A prune of 35 backups of 50,000 photos read 78 MB in 3.1 s. |

The catalog first was to be the only place for blob names and digests. One damaged catalog file would then have made some 45,000 photos unknown, and they would have been
copied again. The records hold them too, and each stream stands in for the other.

## Ranges

Each reference to a segment carries the range of users for which it is valid. That one field serves splits (both children clip the same files), repair (the damaged file's users are cut
out of the old layers and written again), users whose layers outgrow them, and resuming (a task stops at any user, and the next joins its layers to the last one's). An earlier sketch had
"full ranges" in each layer and a chain per range, which needed a case for each.

## What tests found

- A test of random histories (changes, fences, splits, interrupted tasks and prunes, with every kept backup restored each night) passed at once. Of six bugs planted to check it and its
  neighbors, two survived: an older version showing through a damaged layer, and extending a layer of another lineage. Each has a test now.
- That test spent 57% of its time in the checksummed JSON of indexes, which was scanned six times. The manifest's digest already covers an index, so it is now decoded once.
- In two of four runs a restore read 15% more than the backup's size. A task had started on a follower, which read and uploaded blobs until its first commit was refused. A follower now
  refuses the task. The worst of five runs then read 0.7% more.
- The S3 library retries a request, but not a body that breaks or stalls, and gives up on `SlowDown` within 12 s. Its retries are off, and one loop covers each whole transfer.

## Trade-offs

- Each backup lists the repository first, so that it depends on no missing file. A backup without changes went from 0.08 to 0.46 s on a small cluster, and a partition of 600,000 photos takes 6 s.
- A restore no longer verifies first, so a damaged backup can be restored in part. It still does before `--discard-minority` deletes a replica.
- A reserve file that is deleted when the repository fills up would also protect the key archive in a bucket with a quota. It was not built: a directory reports its free space,
  and the archive can have a bucket of its own.
- Backups of the first format cannot be authenticated afterwards without reading them all. Each new manifest lists the ones that existed, so none can be planted, but those can be altered until they expire.

## Against the format of 0.2.0

The method is in [capacity](capacity-measurements.md#measured-at-true-sizes). Each figure is the worst of five runs, or of three for 0.2.0.

| Job | 0.3.0 | 0.2.0 |
|---|---|---|
| First backup | Writes 641 MB in 2.7 s | 641 MB in 2.7 s |
| Backup after 21.5 MB of changes | Writes 21.6 MB in 0.35 s | 21.6 MB in 0.21 s |
| Backup without a change | Reads 0.3 MB in 0.46 s | 0.03 MB in 0.08 s |
| Backup after a restore with `--overwrite` | Writes 11.8 MB | 641 MB |
| Backup after one file was found damaged | Writes 2.1 MB, which is that file | 641 MB |
| Verification | Reads 642 MB in 0.9 s | 663 MB in 1.7 s |
| Restore of one user, who has 6.4 MB | Reads 6.9 MB in 0.18 s | 402 MB in 2.8 s |
| Restore of all users | Reads 646 MB in 3.6 s | 1,325 MB in 6.2 s |
