# Fault tests

The promises had to be checked from outside, independently of the implementation. The package comment of `test/faults`
describes the harness.

## Faults found

| Symptom | Cause | Fix and regression test |
|---|---|---|
| **Wrong answer.** A listing kept showing an object 36 s after its deletion. It failed 7 runs in which a disk was replaced. | A full snapshot omitted tombstones, but its receiver took over the sender's tombstone horizon and answered scans for changes without them. Incremental snapshots and backups rely on the same horizon. | Full snapshots carry tombstones. `TestRebuiltReplicaReportsDeletionsFromBeforeItsSnapshot` |
| `status` reported full replication while a returned replica lacked photo chunks. `safe-to-stop` uses the same count. Found by reading the code, then reproduced. | Heartbeats reported only the Raft log's recovery. | They include missing chunks. `TestReplicaThatLacksChunksIsNotReportedAsHealthy` |
| Key nodes panicked on a full disk. Storage nodes had the same code. | Pebble calls `Fatalf` when a MANIFEST write fails. | The node logs the cause and exits with 1, so it still needs a supervisor. `TestFullDisks` |
| A key node with a full disk created thousands of table files in seconds. | Pebble retries a failed flush at once. | A backoff of 250 ms. No test asserts the rate. |

After the first fix, no run showed a violation. In all, 96 random runs passed, with 945 faults and 5.1 million operations; six of them used
a binary built with `-race`. From the end of a fault to full repair and successful requests took 2.6 s at the median and 22 s at most, on a
machine with a load average near 190.

## Design

- **One history per prefix of three objects**, so that a listing is checked as a snapshot. A prefix takes no more writes after 60, or with four
  unresolved ones. That bounds the search, and leaves old objects that must survive later faults.
- **One barrier at a time.** Fences would hide a broken lease, so the lease scenarios disable them. With lease expiry and the check for
  overtaken key replies removed by hand, the four gateway scenarios fail.
- **Switches in an overlay.** A proxy of TLS connections cannot lose only renewal replies or delay one key reply.
- **Small segments.** At the default 64 MiB, a short run hardly compacts or truncates a storage log.
- **Two kinds of full disk.** A shrunken tmpfs gives a real ENOSPC, but not within preallocated files. `RLIMIT_FSIZE` fails and tears those writes too.

## Wrong guesses and faults of the tests

- A lagging replica and a wiped one might both conclude that a chunk was reclaimed while its only holder is down. A test showed no loss:
  the learner does not count toward that majority, and a change of voters starts a new inventory.
- The paused-gateway scenario passed with lease expiry removed, because the revocation arrived right after the resume. It now withholds the revocation.
- With 72 clients, porcupine did not decide one prefix in a minute (seed 3530660010), and a second run of a million operations timed out
  in the checker without a verdict. Porcupine tries every subset of concurrent reads. After 50 ms, an exact search that branches only on writes now
  takes over. It agrees with porcupine on 20,000 random histories, and found the saved history of that seed (410,589 operations) linearizable in 28 s.

## Independent review of the search

Someone who did not write the search over write orders (commit `80cb643`) found it exactly as strict as porcupine.

- It accepts a history only after it has ordered every operation. Each step passes the unchanged model, and starts no later than every
  unordered operation returns. Like porcupine, it treats equal times as concurrent. Its two shortcuts, ordering reads early and skipping
  visited states, only remove orders, so an error in them could reject a valid history but not accept an invalid one.
- A timeout of porcupine never counts as a pass. The search has no limit of its own, so an undecided history fails by the timeout of `go test`.
- The comparison with porcupine covered one object without listings, versions or tags, and the package's tests missed a planted bug that
  accepted every listing. `TestWriteOrderSearchAgreesOnVersionsTagsAndListings` catches it. Both comparisons catch three other planted bugs.

## Repeating the suite

The random tests draw new seeds in every run, so one pass says little about a rare fault. The whole suite and this package ran side by side on 32 cores,
and one run of the first 31 failed: `TestFullDisks`, seed 149052489, with a division by zero in Pebble 2.1.7.

`pebble.Open` can start an overdue compaction before it writes its options file. If that write fails, it frees its caches and unlocks the
directory while the compaction runs. Both of our databases retry a failed open. They now use a scheduler that grants nothing until the open has
succeeded. Limiting the concurrency to zero during the open would have been shorter, but Pebble caches that value until the next flush, and its
default scheduler would still leak a goroutine with each such failure.

With the new scheduler (76454c8), `headline` had a p99 of 33; 31; 31 ms on a development machine of 32 cores, alternating with the baseline's 371; 188; 255 ms.

## The long run has not finished

A run with `SHREDSTORE_LONG_TESTS=1` and `-parallel 3` at commit `e5ff70d` was stopped after 18 minutes, because it had used 40 GB of a shared
disk. No test had failed.

| Tests | Result |
|---|---|
| `TestProcessFaults`, `TestNetworkFaults`, `TestDiskErrors`, `TestFullDisks` | Passed, with 160 faults, in 270 to 568 s each |
| Every scenario, capacity and mutation test | Passed |
| `TestLostDisks` (seed 362985567) | No verdict: stopped in fault 23 of 40, at 22 GB |
| `TestBackupsDuringFaults` (seed 3221634806) | No verdict: stopped in fault 24 of 40, at 18 GB |
| `TestMixedFaultsWhileReplicasMove` | No verdict: one subtest stopped in fault 9 of 40, and the other had not started |

The workload keeps old objects, so the data grows with time, and a rollback or rebuild takes time in proportion to the data. Each such fault
therefore lengthens the next. At 6.9 GB and 49,000 chunks per node, a rebuild was still making progress after 65 s, and the harness allows
120 s. With a larger disk, `TestLostDisks` may therefore exceed that timeout. Spare chunk files did not accumulate: there were five.
A second attempt at `TestLostDisks` alone (commit `fbae18d`, seed 2851143885) was stopped in fault 24, at 38 GB, without a failure.

## Not covered here

Power loss and failed `fsync`, clock skew, and rolled-back seal stores.
