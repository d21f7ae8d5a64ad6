# The measurements behind the capacity page

[The manual](../docs/capacity.md) has the results that size a cluster. These are the runs and the detailed calculations behind them, from releases 0.3.0 to 0.6.0.

## Record nodes

Measured on 32 cores, where three storage nodes share one disk that serves about 20,000 reads/s. Each node's memory, page cache included, is about a quarter
of its files, and each user has 125 notes. `scripts/benchmark-large-data.sh` runs these steps.

| Measure | Data on each node | Result |
|---|---|---|
| 2,500 first listings/s beside 2,500 writes/s, straight after a restart; worst of three runs | 8 million notes of 600 B; 1.7 GiB of memory | Listing p99 60 ms, write p99 47 ms |
| Rebuild of a node beside 10,000 writes/s; first 25 s of one run | 6 million notes of 1 KB; 1.9 GiB | 260 MB/s, write p99 32 ms |
| App workload in a closed loop; worse of two runs of 20 s on a busy machine, whose disk served 57,000 reads/s | 30 million notes of 32 B; 2.1 GiB | 38,800 writes/s at a p99 of 59 ms, against 67,800 at 38 ms on an empty cluster; 0.4 disk reads per request |
| The scan of the index after a start, before which no space is freed | The same | About 25 s |
| Reads of index files for a first listing, without any page cache (`go test ./internal/storage/engine -run none -bench LargeIndex -args -users 240000`) | 30 million entries | 4.1 on average |

## Backups

### Measured at true sizes

A real cluster of three storage nodes and four partitions holds 100 users with 300 photos of 2 MiB and 10,000 notes: 641 MB. The repository is MinIO, behind a proxy
that counts bytes. Each figure is the worst of five runs on a busy 32-core machine with the rate limit lifted.

```sh
go test ./test/backup -run none -bench TrafficAtTrueSizes -benchtime 1x -count 3
```

| Job | Result |
|---|---|
| First backup | Writes 641 MB in 2.7 s |
| Backup after 21.5 MB of changes | Writes 21.6 MB in 0.35 s |
| Backup without a change | Reads 0.3 MB in 0.46 s |
| Backup after a restore with `--overwrite` | Writes 11.8 MB |
| Backup after one file was found damaged | Writes 2.1 MB, which is that file |
| Verification | Reads 642 MB in 0.9 s |
| Restore of one user, who has 6.4 MB | Reads 6.9 MB in 0.18 s |
| Restore of all users | Reads 646 MB in 3.6 s |

`go test ./test/backup -v -run 'RepairsLostBlobs|AdoptsSurvivingChunks'` counts the bytes that two smaller restores read from an S3 repository:

| Loss | Result |
|---|---|
| Volumes with 10.6 MB of 50 MB of photos | Reads 10.7 MB |
| All records: 480 notes of 1,000 bytes, and those of 47 MB of photos | Reads 0.67 MB, and writes no chunk |

`go test ./test/backup -run '^$' -bench RestoreOfEverything -benchtime 1x` loses all storage nodes, and restores 16 users of 51 MB onto three record nodes from a directory. All nodes share one busy
32-core machine, which limits the runs at 128 MiB/s, so the low limit stands for each node's own network. Times start with the import, and the user asks then. Three runs each:

| Blob nodes | Limit of each | Rate | A user who asks waits |
|---|---|---|---|
| 3 | 12 MiB/s | 34; 34; 37 MB/s | 1.5; 2.8; 1.5 s |
| 12 | 12 MiB/s | 138; 138; 137 MB/s, or 0.91 of the limits' sum | 0.9; 1.2; 0.6 s |
| 3 | 128 MiB/s | 198; 148; 194 MB/s | 1.6; 2.5; 1.2 s |
| 12 | 128 MiB/s | 738; 726; 800 MB/s | 0.6; 0.7; 0.5 s |

### Measured at true counts

One generated partition with chunks of 500 bytes is backed up to a directory, without a cluster, and a restore discards what it reads. These are single runs on the same
busy machine, read from the page cache.

```sh
go test ./internal/backup/layers -run none -bench TrueCounts -benchtime 1x -args -users 24000 -note-bytes 20 -nights 2
go test ./internal/backup/layers -run none -bench TrueCounts -benchtime 1x -args -users 2000
```

| Job | 600,000 photos and 2.4 million notes of 20 bytes; 2 backups | 50,000 photos and 200,000 notes of 1.5 KB; 36 backups |
|---|---|---|
| First backup | 302 s, or 2,000 files/s | 21 s; 356 MB of records |
| Daily backup | 3.6 s; reads 114 MB; writes only the 6,000 new photos, and 28 MB of records | 0.4 to 0.7 s; writes only the 500 new photos, and 17 MB of records, or 356 MB every 12th day |
| Search for missing files, before each backup | 6.1 s; reads 62 MB | 0.7 s; reads 14 MB |
| Prune | 5.6 s; reads 63 MB | 3.1 s; reads 78 MB |
| Verification of every kept backup | 9.4 s | 4.3 s; reads 2,120 MB |
| Restore of one user | Reads 0.4 MB | Reads at most 2.0 MB |
| Restore of the partition | Reads 1.07 times its size | Reads 1.01 to 1.49 times its size |

### Calculated for 2 PB

The nodes that hold partitions write the backups, so the default limit of 128 MiB/s gives 78 × 134 MB/s = 10.5 GB/s.

| Quantity | Calculation | Result |
|---|---|---|
| Photos in the repository | 2 PB + 34 days × 20 TB | 2.68 PB in 1.34 billion files |
| Records in the repository | 1 MB per user, as measured for 35 backups | 40 TB |
| Room for an upgrade from 0.2.0 | One more copy, until the old backups expire | 2 PB for 35 days |
| First backup | 2 PB at 10.5 GB/s | 53 hours |
| Restore of everything | 2 PB at 600 nodes with blobs × 134 MB/s × 0.91 = 73 GB/s, if the repository delivers that. Each node then receives 370 MB/s. | 7.6 hours |
| Daily backup | 20 TB of photos, 0.3 TB of changed records, and a twelfth of all records | 20.9 TB, or 1.05 times the changed photos; 33 minutes |
| Daily reads for that backup and its prune | Catalogs of 110 bytes per photo, nine times, and indexes | 1.3 TB |
| Daily rolling verification | Lists 2.72 PB / 30, and reads a hundredth of that | 0.9 TB |
| Daily restore points | 200,000 writes/s × 1.8 KB if no key is written twice, and as much again in rollups | At most 62 TB in 4.4 million files, kept for 4.5 days |
| Restore of one user | 50 MB of photos, 2 MB of records, and 3 MB of manifests and index | 55 MB |
| Replacement of one damaged file | The file, or its users' records | 2 MB for a photo, about 4 MiB for records |
| Time for which a deleted object stays | Retention + 1 day for a photo's content; retention + 13 days for a record | 36 and 48 days |

These are the daily prices of an S3 repository. They assume $21 per TB and month, $5 per million PUT or LIST, $0.40 per million GET, and $20 for each TB that is read. For `--backup-storage-class GLACIER_IR` they
assume $4, $20 and $10 instead, another $30 for each TB that is read, and 90 days as the least time that is charged, which adds a tenth.

| Item | Default class | `GLACIER_IR` |
|---|---|---|
| Photos | $1,876 | $393 |
| Records | $28 | $28 |
| 10 million PUT of photos | $50 | $200 |
| Backup and prune: 1.4 million LIST, an estimated 70 million GET, 1.3 TB | $61 | $61 |
| Verification | $18 | $50 |
| Restore points, at most | $217 | $217 |
| Total | $2,250, or $821,000 a year | $949, or $346,000 a year |

A restore of all photos from `GLACIER_IR` costs about $110,000, against $40,000.
`--backup-bytes-per-second` shortens every time above, as far as those nodes' networks and the repository allow.

## Compaction at 400 million users

Compaction was measured with the database, its buffers and its tables at a sixteenth of their size for 400 million users, in memory (`BenchmarkPurgeCompaction`). It kept up with 7,000 removals/s, for which
each key node writes 155 MB/s of tables, and the files grew by a third.
