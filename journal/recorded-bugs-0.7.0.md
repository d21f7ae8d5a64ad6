# Recorded bugs without a test in release 0.7.0

A review of the project's records numbered the faults that they admit. Those that were fixed or reproduced have their own files.
These have neither a fix nor a test that is expected to fail.

## Tried, and not shown

| ID | Record | Result |
|---|---|---|
| K21 | A key node's replacement can cost the controller its quorum. | [No bug by reading](K20-K21-K11-review.md). |
| K24 | A failed change of the default rules leaves a partition on the old ones. | An independent tester could not show it. |
| K57 | At twice the peak, CPU-bound gateways serve only 46 to 80% of it. | The model serves at least 90% (`TestRefusalsDoNotStarveASaturatedGateway`). Real processes need idle cores, and were not run again. |

## Not tried

| ID | Record | Source |
|---|---|---|
| K53, K54, K35, K48 | The one run on 600 nodes with faults collapsed. Bases of the key archive did not complete, the recovery point aged, and gateways without keys stayed ready. It was not repeated after the fixes. | [Faults at full size](faults-at-full-size.md) |
| K60 | During a handover backoff, a slow leader keeps its group for up to 10 minutes. | [Flapping](flapping-at-full-size.md) |
| K61, KEY-3 | One delayed, lossy or cut link can fail or stall writes for seconds. | [Peer health](peer-health.md), [KEY-3](KEY-3-isolated-leader.md) |
| K63 | A wave of over 10,000 erasures a second can get writes refused. | [Key service speed](key-service-speed.md) |
| K9 | A snapshot on which commits wait is written at the priority of repairs. | [Catch-up](catch-up.md) |
| DISK-20 | Repair under load was never confirmed with the full amount of data. | [DISK-20](DISK-20-slow-repair.md) |
| DISK-26 | A torn write beside a stopped voter costs 10 minutes without a leader. | [DISK-6](DISK-6-damaged-last-batch.md) |
| LOAD-16 | A healthy upload got 400 `RequestTimeout` in two large runs; probably fixed. | [LOAD-16](LOAD-16-own-delay-blamed-on-client.md) |
| K29 | The first use of the feed of changed users takes about 9 minutes with 40 million users. | [Changed users](changed-users.md) |
| K23 | A kill can leak a TPM handle if there is no resource manager. | [Leads](leads-lifecycle-and-recovery.md) |
| K42 | A repository fault of 20 s can pass for damage, and fail a restore. | [Repository errors](repository-errors.md) |
| RESTORE-36 | A recovery forgets the damaged backup files that were found just before it. | [RESTORE-36](RESTORE-36-forgotten-damage.md) |
| K50 | Until an upgrade from 0.5.0 has ended, that release's races remain. | [RESTORE-65](RESTORE-65-writes-before-a-late-start.md) |
| K73 to K79 | Some tests were loosened, some guards have none, and CI omits the long cases. Of K76, the case of ERASE-25 is back. | [Changed tests](changed-tests-0.6.0.md) |

The tests of K31, K32, K41, K49 and K51 show only the first part of each record. Not tried were a reading batch that starves, a paused or partly unreadable source of `migrate`,
`restore --lost-only` over an unread damaged chunk, a count of incomplete volumes that stays, and a forced removal through the API without a confirmation.
