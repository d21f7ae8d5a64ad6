# The feed of changed users

**Problem.** No worker could learn of an upload without polling each user. Storage nodes know what has changed, but no user ID, and a cursor may have 1 KiB.

**Decision.** A cursor names a *feed mark*, which each partition maps to its own log index. The [change index](change-index.md) finds the users, and the key leader names them. A write pays nothing.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| The cursor | One number that each pass commits to every partition, and exceptions for up to 28 ranges | A stamp for each partition: at 7 bytes each, 1 KiB of base64 ends near 110 partitions. A time: a step of the clocks would skip changes. A vector stored in the cluster: it needs an owner that is no user, and a collector. |
| Finding the users | The write buffers, and a scan of the users of recent flushes | A log of users in the leader's memory, which needs the scan too after each failover |
| Waiting | The gateway asks each partition every 200 ms | A watch in each partition: with one busy partition, each pass would leave one behind in all others |
| The index from storage ID to user | Built from the listing when the feed needs it | An entry in each creation, which also needs a backfill for earlier users, and costs clusters without workers about 21 bytes a user in every snapshot and recovery |
| A lost partition | The cursor expires | Reporting all its users, which would miss one whose objects are all gone |

## Measurements

On 16 cores of a busy Xeon. The app workload ran at 15,000 requests/s with 20,000 users, by `scripts/measure-request-cost.sh`.

| Case | Result |
|---|---|
| The first request among 200,000 users (`BenchmarkChangedUsers`, one run) | 2.6 s, so about 9 minutes for 40 million |
| A backlog of 50,000 users | 0.71 s, or 70,000 users a second |
| The workload with one worker that asked again at once (one run) | 557 µs of CPU a request, against 494 to 507 µs without it, at 70 to 90 passes a second |

Each of those passes committed to every partition, so a waiting reader now starts at most five passes a second. The cost after that change was not measured.

A cursor is not authenticated, and a forged mark near 2⁶⁴ would end the feed for every worker. A pass therefore continues only with a mark that a partition already has.

## Limits

- One request names its users on one core of the key leader. At 200,000 writes a second, more users change than one worker gets, so its passes grow longer until enough changes coalesce. That was not run.
- Each pass is one commit in every partition, for each worker.
- With more than 13 unavailable partitions that are not adjacent, the cursor joins ranges under their older mark. Each pass then repeats those; see [K29](K29-changed-users-at-scale.md).
