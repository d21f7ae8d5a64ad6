# DISK-20: repair exceeded its limit in the strict long fault run

- **Found by** `TestLostDisks` with seed 3395887163: a wiped node with 4.5 GB of volumes was not repaired within 2 minutes.
- **Cause:** latency bounded the repair, at about 40 MB/s. Goroutine dumps and an execution trace of the wiped node showed its writes and reads queued for the scheduler,
  whose operations took 2.2 of 5 s, with a pause as long after each.
  1. Under foreground I/O a device ran one repair operation at a time: a write with its sync, a read-back, or a source's read of one chunk.
  2. A move had six chunks in flight, and later six fetches, although the mean chunk has 150 KB.
  3. A move read its copy back 1 MiB at a time.
- **Fix:** up to eight repair operations overlap before the pause. The limit of a move counts bytes, and is 24 MiB divided by the node's disks, at least 6 MiB. Repair reads 4 MiB at a time.
- **Tests,** each seen to fail without its fix: `TestRepairOverlapsOperationsDuringForegroundIO` in internal/sys/iosched, and `TestMoveFetchesManyChunksDuringOneWrite`,
  `TestMoveVerifiesSeveralChunksWithOneRead` and `TestRepairStoresManySmallChunksWithOneSync` in test/blobs.
- **Cost:** a move holds up to 18 MiB more on a node with one disk, and a verification a buffer of 4 MiB instead of 1. Repair keeps its half of the device's time and the limit of 4 MiB, but reaches
  that limit more often, and foreground I/O then waits behind it. That latency was not measured.
- **Wrong guesses:** that counting bytes instead of chunks, or overlapping the operations, would suffice alone. That the disk usage is a leak.

## The disk usage is live data

After run 4, each node had 2,326 MB in volumes. Listings showed 2,098 MB in versions over 64 KiB, and 176 MB in the parts of 1,275 uploads that the workload had abandoned. That is 98%, without
the headers and padding of 15,586 chunks. There are three replicas, and a fourth copy while the test holds a snapshot. The workload keeps writing during a repair, so a slow repair enlarges the next.

## Runs

All have the same seed, on one machine with 32 cores. Runs 4 to 8 were pinned to 4 cores, which other jobs used too. Fault 36 is the last wipe.

| Run | Code | Load average | Result | Repair after fault 36 |
|---|---|---|---|---|
| 1 | Limit in bytes | Other tests ran | Stopped after 21 faults; the last repair took about 90 s | |
| 2 | The same | 100 to 470 | **Failed** in fault 34: 27 of 131 volumes with 7.3 GB were left | |
| 3 | The same | Almost idle | Stopped after 23 faults, at about 40 GB of disk; up to 85 s between faults | |
| 4 | The same (f5c88e90) | Mean 333, up to 783 | Passed; 1,580,597 operations checked; longest repair 55 s | 2.0 GB in 48 s |
| 5 | With overlapping operations | Mean 315, up to 483 | Stopped after 27 faults to add the other changes; 0.9 GB took 16 s | |
| 6 | Whole fix | Mean 268, up to 577 | Passed; 1,435,320 operations checked; longest repair 34 s | 1.9 GB in 29 s |
| 7 | Whole fix, on ec590b58 | Mean 187, up to 447 | Passed; 1,446,173 operations checked; longest repair 25 s; 9.1 GB of disk | 2.0 GB in 25 s |
| 8 | Whole fix, on 5f442ab | A full test suite ran too | Passed; 1,267,147 operations checked | Not measured |

Before the limit counted bytes, a run on a loaded machine had failed with 1.2 GB in volumes.

## What the runs do not show

The other jobs slowed the workload, so runs 4 to 7 stored less than half of the original 4.5 GB, and run 4 passed without the later changes. By calculation, 4.5 GB take 113 s at run 4's rate, and 57 to 70 s at
those of runs 6 and 7. The loads differed, so that comparison is rough. Runs 2 and 3 were not repeated. A repair still takes time in proportion to the data, so a machine that writes enough can exceed the fixed timeout.
