# Data backups: chains per partition

This is the format of releases 0.1.0 and 0.2.0. [backup-format-2.md](backup-format-2.md) says what replaced it.

**Problem.** An incremental backup must cost what changed, pruning must never break a kept backup, and any node may fail during a job.

- **Chains of export streams, not content-addressed chunks.** Ciphertext never repeats, and scattered 1 KiB overwrites would change most chunks of a
  sorted stream. This was reasoned, not measured. The price is a periodic full layer, and that restoring one user reads her whole partition.
- **A storage node chooses the parent layer from the repository**, not from the last manifest. Resuming then needs no state: any finished layer is
  reused, also one of a failed job. That requires two guards, because a log index means nothing in another history: the partition's lineage must
  match, and the layer must not be newer than the last job that this controller knows.
- **Tasks are polled under a lease.** One long call would be aborted by a single missed ping.
- **Only a partition's leader may import into it.** The first version relied on the lease alone. A node paused during `restore --overwrite` could then
  resume after the job had finished elsewhere, and overwrite later writes with commits that it had already queued. This was found by review;
  `TestPausedImportCannotOverwriteLaterWrites` runs the scenario, but was not run against the first version.

## Timings

Single runs: 3 storage nodes, 16 partitions, a directory repository on the same disk, the rate limit lifted, and other jobs keeping the load average at
140 to 170. Verification read from the page cache. Restores are onto three wiped disks, and include a 4 s wait before partitions are declared lost.

| Data | Full backup | No change | Verify | With `--decrypt` | Restore |
|---|---|---|---|---|---|
| 1,000 notes, 1 MiB | 0.64 s | 0.08 s | 0.09 s | 0.31 s | 4.8 s |
| 500,000 notes, 561 MiB | 3.5 s | 0.11 s | 0.22 s | 2.8 s | 11.6 s |
| 750 photos, 1.5 GiB | 2.4 s | 0.08 s | 0.44 s | 1.1 s | 11.9 s |

Write p99 at 30,000 writes/s with the photo data and the default rate limit was 108 ms alone, 160 ms beside a backup and 174 ms beside a rebuild, with no
failed request. The machine missed 50 ms even without either, so this run does not show whether a p99 of 50 ms is met.

## What a review found

Each defect has a test that failed before its fix.

| Defect | Wrong assumption | Fix |
|---|---|---|
| A backup that waited for a lost partition exported the empty group that a restore had just re-created, and was listed as complete | The lineage read when the job starts still holds when its task runs | Compare it again before the manifest |
| A restore that was interrupted within an object of several commits reported success with versions missing | An object that exists is complete | Continue if the stored records are exactly the first commits |
| A multipart object that took over 15 minutes to copy could never be restored | Uploads are committed soon after their last chunk | Renew the earlier uploads |
| A gateway with a map up to 1 s old read 404 from a partition that was being restored | Routing suffices to keep gateways out | The replica refuses them too |

## Scheduled verification

The independent check noted that nothing scheduled `backup verify`. That default could lose data: a partition's full layer serves 48 to 95 nightly backups and only 35 are
kept, so one flipped bit in it could spoil every kept backup without a sign.

| Option | Outcome |
|---|---|
| Verify after every backup | Rereads the whole repository each night, which removes the benefit of incremental backups. Rejected on paper. |
| Verify a seventh of the partitions each night | Even load, but needs a new kind of job. Not built. |
| Verify one backup in seven, and start a full backup within an hour of finding damage | Chosen. It needs no new replicated state. |

The first version measured the seven intervals from the current time, so at the start of an interval it verified the previous night's backup, every six days. The schedule's test found it.

A node that exits on a full disk was left as it is. It has acknowledged nothing that it did not sync, and storage nodes refuse new values 256 MiB before that point.
