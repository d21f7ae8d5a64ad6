# Recovering 40 million keys, and the return of a stale member

**Problem.** After a purge, release 0.4.0 took 314 s to recover 40 million keys and 87 s to send them to a member. The targets are 60 and 30 s.
A recovery ran without the cache of wrapped keys, both paths passed sorted records through the write buffer and wrote them at 64 MiB/s, and the segments could reach twice the base.

## Result

```sh
SHREDSTORE_KEY_BENCHMARK_USERS=40000000 go test ./internal/keyservice -run xx -bench RecoverAfterPurge -benchtime 1x -timeout 40m
```

True counts: 40 million users, of whom 2 million were erased. Three members ran in one process over loopback TLS, on 16 cores of a machine with a load average of 45 to 90.
The members and the archive were on tmpfs, and the recovered database on a disk. The old build was not run again, so its figures are from other machines.

| Run | Recovery, s | Return, s |
|---|---|---|
| First, with a profile: a base of 6.0 GB and 2.2 GB of segments | 51 | 43 |
| Second: six export workers instead of four, and the recipient reads eight chunks ahead | 38 | 22 |

In the first recovery the main goroutine computed for 7 s in the import and 31 s in the replay. The recovery's code is the same in both runs.

## Changes

They were measured together.

| Change | Reason |
|---|---|
| Four workers write sorted tables, which are ingested in order, and the cache is filled on the way | The progress record is still last, so an interrupted import is still detected |
| The replay uses the cache and loads the tree's nodes meanwhile. A drill's cache is limited to an eighth of the memory. | Each removal scans a leaf |
| Ranges of users are exported in parallel | Pebble's merging iterator needs most of a core for 150 MB/s |
| A new base follows segments of half its size, and is written four times as fast as they are | At 32 MiB/s a base took 190 s, in which a fast purge adds 7 GB. Those bytes were also not counted toward the next base. |

**The price** is four times as many bases: calculated, one every 30 minutes at 556 erasures/s, and up to 160 MB/s to the repository at 14,000/s. Its effect on latency at that size was not measured.
A ratio of an eighth would write bases without a pause during a purge. Mirrors keep the old ratio, since three more bases would share the leader's uplink.

## What remains

- **The worst moment misses the target.** Just before a base completes in a purge, the segments are three quarters of a base. At the 14 s for each GB of the first run, the recovery then takes about 80 s (calculated).
  A recovery from a mirror may replay several times as much. The replay is the serial apply, and cannot skip its checks, because the archive holds rejected commands too.
- **A failover restarts a transfer,** and the member then completes the new one (`TestSnapshotTransferIsRepeatedAfterAFailover`). Resuming would need both leaders to have the same snapshot.
  Restoring from the archive instead would survive it, but takes a recovery's time, which is about that of two transfers.
- The transfer waits for a reply to each MiB, so each millisecond of round trip adds 6 s. Between machines it was not measured.
