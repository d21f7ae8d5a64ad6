# Photo chunks through the Raft leader or directly to the replicas

## Problem

Nearly all bytes are photos, and nearly all requests are notes that must not wait
behind them.

## Options

`go -C experiments test ./leaderchunks -bench . -benchtime 600x` uploads new 2 MiB photos
in a closed loop beside 20,000 notes/s, with three replicas in one process, and reads
every photo back. Three alternating runs, load average 12 to 17 of 32 cores:

| Path | Uploaders | Photos/s | Photo p50 | Note p50 | Note p99 |
|---|---|---|---|---|---|
| Direct | 1 | 43 to 46 | 20 to 22 ms | 3.5 to 4.2 ms | 10 to 16 ms |
| Leader | 1 | 59 to 68 | 14 to 16 ms | 3.8 to 4.8 ms | 9 to 23 ms |
| Direct | 32 | 120 to 136 | 194 to 240 ms | 51 to 54 ms | 105 to 276 ms |
| Leader | 32 | 164 to 179 | 148 to 164 ms | 64 to 71 ms | 209 to 322 ms |

**The expectation that direct writes are faster was wrong on one machine.** The
leader path needs no round to start the upload, and shares one sync among many chunks
where the direct path syncs a file and a directory for each. Direct writes only spare
notes somewhat, and neither path keeps notes under 50 ms once photos saturate the disk.
Allowing one chunk in flight per node instead of two did not change that.

Direct writes stay for reasons that this benchmark does not measure:

- A leader would send each photo twice more, on the connections that carry notes.
- Photos would push a replica that is down for seconds out of the retained log.
- Deleting a photo would mean copying its neighbours, and the garbage allowance of
  70% would apply to 2 PB. A chunk file is deleted by itself.

## Making reclamation safe

A grace period by the clock must be long for a slow 5 GiB upload and short for
overwritten photos, and a paused gateway defeats any value. So an upload starts and
ends in the Raft log, and a chunk is garbage only after both. That is the extra round.

Chunks are read from the leader. Any replica has them, but one that missed a fence
would serve a download that a paused gateway resumes after the receipt.

## Deleting chunk files

With sustained photo overwrites (`bench --concurrency 32 --size 2MiB
--overwrite-fraction 1 --users 200`), deletion did not keep up. The filesystem is
mounted with `discard`, and creating a file took about 1 ms of CPU. New chunks now
overwrite the files of deleted ones. Two alternating runs each, loaded machine:

| | Photos/s | Written, deleted per node | Mean log sync | Disk use for 400 MiB live |
|---|---|---|---|---|
| Unlink | 115, 148 | 240 to 311, about 130 MB/s | 19 to 26 ms | 2.0 GB; 3.0 GB and rising |
| Reuse | 162, 200 | 373 to 436, 286 to 383 MB/s | 11 to 15 ms | 2.3 to 2.5 GB, rising slowly |

The runs lasted 16 to 20 s, which is too short to show the final level.
