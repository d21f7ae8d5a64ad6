# Which repeated mechanisms became one

## Problem

A design review listed several copies each of retries, map watchers, heartbeat loops, rollback watermarks and disk health checks.
The rule for merging them: no timer, message or stored format changes, and a merge must not add more code than it deletes.

## Merged

The counts exclude tests, comments and blank lines. With comments, the watchers and the retries each grew by a few lines.

| Mechanism | Implementation | Added | Deleted |
|---|---|---|---|
| Four retry functions and four doublings of a delay | `wait.Backoff.Retry` and `GetNextDelay` | 39 | 43 |
| The watchers of the placement map and the map of volumes | `placement.Poller` | 114 | 116 |
| The timers of a store's read errors and of an adoption's outage | `wait.OutageTimer` | 20 | 23 |

The doublings keep their delay between calls and do not sleep, so they could not use `Retry`.
The first poller was in `sys/wait` and left the poll intervals with each watcher; it added 108 lines and deleted 99.
The watchers keep their own fetches: one is paged, and the other also carries the cluster's time and version.
The placement watcher's pause of 50 ms between fetches now ends with its context, as the other's did.

## Left separate

These were judged by reading the code; no merged version was built.

| Copies | Reason |
|---|---|
| `driver.Term.RetryUntilDone` | It waits through the key service's scheduler, so that a seed replays. |
| `retryRequest` and `readFile` in `backup/repository` | The first follows `Retry-After` and grows a stall timeout. The second replaces its error after a probe. Both take their delays from `wait.Backoff`. |
| `retryUntilAdmitted`, `retryAdoption`, `retryAfterCorruption` | The first skips its delay for some errors, the second returns the context's error instead of the attempt's, and the third has no delay. |
| Loops that call `Backoff.Sleep` themselves | They reset the schedule or use the attempt's index, or two closures would be longer than the loop. |
| Doublings in ping intervals, key leader transfers and refusal pacing | They pace work that has not failed. |
| The heartbeats of `storage/agent` and `storage/blob` | They share one expression, the growth of the interval by half. The agent reconciles before it sends, shortens the interval after a new map, and wakes for a split at once. The blob store sends first, always pauses for 100 ms, and restarts a stream of differences after an error. |
| Rollback watermarks | Stores and key nodes already share `wal.Position` and its `IsBehind`; a key node compares its replica's generation first. A blob disk has no log, and its watermark is one integer. The three encodings are in replicated commands or on disk, so one type would need a conversion for each. |
| `sys/diskprobe` and the blob disk's probe | The first writes random bytes to its own file. The second stores the identity, which advances the rollback sequence, saves the scrub's position and detects a replaced disk; using the first too would add a sync. |
| Read errors in `storage/blob` and `storage/engine/values` | A blob replica's series ends with a successful read, never with a gap in time, and shares a mutex with its unreadable ranges. Compaction only postpones a segment after its last error. Both use `durable.ReadErrorTimeout`, as the agent does. |
