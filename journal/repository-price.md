# The repository's price and permissions

**Problem.** At 2 PB the repository cost about $725,000 a year, and $660,000 more where the monthly reading of every file pays for egress. Every storage node could also delete all of it.
All prices here are calculated from the assumptions in [capacity](capacity-measurements.md#calculated-for-2-pb). None was measured against a real bill.

## Price

| Option | A day | Chosen |
|---|---|---|
| Photos in the default class | $1,876 | It stays the default, because class names differ between vendors |
| Photos in `STANDARD_IA`, at $12.50 per TB and month | $1,117 | No: alone above half of the old total |
| Photos in `GLACIER_IR` | $393, and $150 more for their PUTs | Yes |
| Reading every file monthly | $1,820, or $5,000 from `GLACIER_IR` | Only in a directory |
| A HEAD for each file's stored SHA-256 | $450 in `GLACIER_IR` | No |
| The ETag in a listing, and a sample of 1% | $50 | Yes. Catalogs gain the MD5, 16 bytes for each photo. |
| No listing before a scheduled backup | Saves $7, and one read of all catalogs | Yes. The prune lists everything anyway, and now compares that. |
| Pruning a seventh of the users each night | Saves $6, and stores 60 TB more for $8 | No. Deleted photos would also stay longer. |

A stored checksum shows a replaced or wrongly written file, not the decay of a medium. With SSE-KMS no ETag is an MD5, so a differing one only moves its file to the front of the sample.
The first backup after a restore point confirmed each reused blob with a GET. That would have cost $100 a day in `GLACIER_IR`, so scheduled backups leave it to the prune.

## Who deletes

| Option | Why not |
|---|---|
| A storage node names the files, and a key node deletes them | One compromised node names all files |
| The key node reads the catalogs itself | At the measured 62 µs for each photo and 36 backups, that is 23 hours of CPU a night beside the key leader |
| **Two storage nodes must name a file, and a key node deletes it** | Chosen. The second makes no listing, but reads the catalogs again. |

In a directory, whoever can create a file can delete it, so storage nodes still prune and repair in place there.

A repair under a new blob name would have left the older backups damaged. A replacement therefore has the old name and a number, which readers try only after damage.

MinIO of January 2025 obeys `If-None-Match: *`. The policy in `deploy/s3` does not require it, so there versioning is what protects a file. The condition key for Amazon S3 is documented but untested.
