# Recorded bugs without a test in release 0.7.0

A review of the project's records numbered the faults that they admit. Those that were fixed or reproduced have their own files.
These have neither a fix nor a test that is expected to fail.

## Tried, and not shown

| ID | Record | Result |
|---|---|---|
| K21 | A key node's replacement can cost the controller its quorum. | [No bug by reading](K20-K21-K11-review.md). |
| K24 | A failed change of the default rules leaves a partition on the old ones. | An independent tester could not show it. |
| K53 | The one run on 600 nodes with faults collapsed. | So did the first repetition. [The second](full-size-0.7.0.md) did not, but missed two criteria, for causes that no test shows yet. |
| K63 | A wave of over 10,000 erasures a second can get writes refused. | It [refused none on one machine](K57-K63-saturation.md), but raised the write p99 to 0.7 s. |
| KEY-3 | Gateways that each lack a route to another storage node stall writes. | It [no longer shows](K60-K61-gray-faults.md). |

## Not tried

| ID | Record | Source |
|---|---|---|
| DISK-20 | Repair under load was never confirmed with the full amount of data. | [DISK-20](DISK-20-slow-repair.md) |
| LOAD-16 | A healthy upload got 400 `RequestTimeout` in two large runs; probably fixed. | [LOAD-16](LOAD-16-own-delay-blamed-on-client.md) |
| K73 to K79 | Some tests were loosened, and CI omits the long cases. Of K76, the case of ERASE-25 is back. | [Changed tests](changed-tests-0.6.0.md) |
