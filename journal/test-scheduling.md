# One queue for all tests

The tests of 0.5.0 ran in three serial stages after the linters, and took 17 minutes on 32 cores. Each of 26 packages built its own binaries and had its own
eight cluster slots, so up to 24 clusters ran at one moment and two at another. Nothing ran under the race detector.

## Options

| Option | Why not |
|---|---|
| `go test -p 32` with slots that are lock files | A lock has no order, so a test of three minutes can start last. Tests with different weights starve one another. |
| One process for each test | Subtests start several clusters, and the instrumented binary would be built for each. |
| `go test -exec` with a wrapper that waits for cores | `-p` must then exceed the number of packages, and so do the concurrent linkers. |
| **A runner with a queue behind a Unix socket** | Chosen. A test holds its cores as long as its connection is open, so a crash releases them. |

`test/scheduler/runtests` builds every test binary, and then starts the longest work first. `costs.txt` has the weights. No test's limits, timing, workload or seed changed.
Package `testing` starts no parallel test before the serial ones have ended, so a process whose requests all come from one top-level test goes first.

## Wrong guesses

- **That the tests mostly wait.** Most clusters use 0.3 to 0.6 cores, but a whole run used 16,800 CPU seconds, which is 8.8 minutes of 32 cores. The closed loops of
  `test/faults` and `test/promises` take whatever is free.
- **One weight of 1.5 cores for everything.** The load average reached 246, because a package reserved 1.5 cores and ran 32 tests at once. Twelve tests and subtests of `internal/keyservice` and
  `internal/storage/partition` then timed out under the race detector. A package now runs as many tests at once as it reserves cores, and those tests run in [virtual time](cluster-simulation.md).
- **The race detector for every package.** `keyservice/sim` took 1,523 CPU seconds instead of 251, `api/admission` 333 instead of 49, and `controller/volumes` 307 instead of 60.
  They run one goroutine at a time, so `scripts/test.sh` leaves them out.

The detector's first six reports were false. It learns that a message is sent before it is received from the standard library's socket calls, which `sys/rawsocket` bypasses.
A build with the detector now makes no direct calls.

A rolling upgrade under load writes about 28 GB, so it reserves 11 cores. It has no disk of its own.

## The simulation under the race detector

It ended 11 minutes after everything else. The guess was one long scenario, which was only a part of the cause.

| Cause | Change | Its own gain |
|---|---|---|
| Nine tests had parallel subtests but were serial themselves. Each waited for cores in turn, at a low priority, and 130 scenarios waited for them. | They are parallel, and the queue recognizes such a test. | In 833712d1 the other scenarios began 23 minutes into the tests. |
| Its reservations had the name of the plain build, so its cost was never used, and only 32 scenarios waited in the queue. | Both are corrected. | Not measured alone |
| A key node scanned its database 44,000 times to load a tree of depth 12. Under the detector, Pebble records a stack trace for each table that a scan opens. | One scan loads 32 ranges. | The longest scenario took 113 s on one thread, instead of 7 to 10 minutes on two. |
| The detector instrumented the arithmetic of TLS handshakes and signatures. | Those packages of the standard library are left out. | 9.7 instead of 13.2 CPU seconds, in one scenario |

The loader of user keys makes 4,096 scans, a sixth of that scenario. Steps that grow in a sparse database were dropped, because the loader's tests need it to overlap with their writes.

A run of 833712d1 used 22,750 CPU seconds, which is 11.8 minutes of 32 cores without any idle time. Of those, this package took 5,100, `test/faults` and `test/promises` 2,700 each, and the builds and
linters about 2,500. So 12 minutes would need less work, not a better order.

## Runs

`.ci/run` from a fresh clone on 32 cores. Other jobs shared the machine in each run.

| Commit | Time | Failed tests | Cause |
|---|---|---|---|
| 336ecaa5 | 18 min 35 s | 4 | Two outdated expectations; a real-time test under the race detector; a merge that [did not wait for a returned volume](merged-expiry.md) |
| 7d3eadce | 12 min 49 s | 1 | A leader took an answer of its earlier term for an acknowledgment (24811042) |
| 74db01cc | 12 min 10 s | 1 | An outdated expectation |
| 4a70c515 | 11 min 40 s | 2 | Two tests that fail by chance, below |
| c1beee3e | 34 min 8 s | 5 | `TestAlertsAndDashboardUseExportedMetrics`, `TestMistakenCommandsFailAndChangeNothing`, a false verdict in peerhealth, the detector's crash, and a race in a test |
| 60a2cd24 | 29 min 43 s | 1 | The deepening scenario got SIGQUIT after 10 minutes |
| f8935b2c | 25 min 42 s | 1 | `TestRoutingSendsEachUserToOneEndpoint` |
| 36198394, refused by CI | Unknown | 1 | The [race detector crashed](intermittent-test-failures.md#a-crash-of-the-race-detector) |
| 833712d1 | 35 min 10 s, on a mean of 11 cores | 1 | A trial of the admission window [refused other users](intermittent-test-failures.md#three-failures-found-by-repetition) |
| 3a3f2fca | 27 min 21 s, on a mean of 12 cores | 2 | [False verdicts](intermittent-test-failures.md#false-verdicts-in-the-simulation) in two scenarios under the race detector |

- `TestPowerLossKeepsWhatIsSyncedAndAnyPartOfTheRest` missed an outcome, because map iteration decided which file got which random draw.
- `TestErasureFreesFullDisksAndVersionedDeleteWorks` waited in vain for a store to meet its full disk. Reclamation can free space after the test has filled the disks, as it did in 17 of 30 runs, by up to 52 MB.
  The test now fills them again, and passed those 30 runs. Before, 1 of 14 had not ended after 50 s, where the others took 36.

None of these runs was green, and the last two did not have the machine to themselves, so the time on 32 idle cores is unknown. The runner passed five packages on two cores.

## Eight cores

CI now has 8 cores and 90 minutes. Two partial runs shared such a machine with other work, at a load average of 100 to 180.

- **The reservations left most cores idle.** `test/faults` reserved 2.5 cores for each test and used 0.7, so its 38 clusters took 30 minutes, three at a time. `test/backup` reserved 0.75 and used 0.2. Most reservations of real clusters are now a third to a half smaller. No test's limits, timing, workload or seed changed.
- **The simulation's race run left CI,** for `make simulate-race`. It needs 6,050 CPU seconds, or 4.4 minutes on 32 cores. An independent reader judged that less strict: a race that only a whole cluster shows no longer fails CI.
- **A package may wait and run for 80 minutes,** instead of 60.
- **A skip for a missing program, mount or loop device now fails CI.** Skips for a shallow clone, huge pages, an immutable flag or a second filesystem remain, as do the long cases.

Under that load, `test/faults` passed. Four other tests failed once:

| Test | Cause |
|---|---|
| `TestWriteFollowsTheFutureDateOfADeletedLegacyVersion` | The product: [OBJECT-111](OBJECT-111-deleted-future-date-at-the-bound.md) |
| `TestClusterMatchesModel/seed=57` | The test: the cluster's first round outlasted its `policy --continuous-backup 0`. It now waits for that round. |
| `TestHAProxyReturnsBucketsGradually` | The health checks of both gateways timed out after 540 ms, so both were in their slow start. Unchanged. |
| `TestRestoreOfLostRecordsAdoptsSurvivingChunks` | The restore read 2.2 times the notes' bytes, against a limit of 2. A slow node handed over meanwhile, so tasks were probably repeated. Unchanged. |

Alone on that machine, with a partly warm build cache, `.ci/run` took 50 minutes and 18,300 CPU seconds on c7334c54. Two of 267 packages failed:

- **`TestDeletionFreesSpaceOnBtrfs` had been skipped wherever `mkfs.btrfs` was missing.** CI now installs it, and the test passes.
- **`TestWaitForTheOnlyCopyOfAnEntryInAGapHasNoTimeout` waited in vain for a replica to start,** in 16 of 400 runs. The test was wrong. If the replica has stored that the erased entry is committed, it rightly waits for a repair instead. The test now requires exactly that state then, and still that no leader is elected. A first version accepted too much, as an independent reader found.
