# The recovery point passed a minute at full size

**Found by** the run of [the plan](full-size-plan-0.7.0.md), with 36 record nodes, 200,000 writes/s and no backup. The recovery point reached 2 minutes without a fault, and stood still for 4 minutes during splits and moves.

| Cause | Fix |
|---|---|
| Each node reread its chains at four requests a second of any size: 144 reads of 500 KB a second in all, which kept the idle repository 50 to 70% busy. | All nodes share 16 tokens a second, each for one request or 128 KiB. They get a 32nd of that while rounds take over 15 s. A check or a rollup waits while its node writes deltas. One check reads 16 MiB of a chain, and the next continues. |
| A node named the new leader of a partition only at the end of its task. If the round had ended by then, the hint was dropped, and every round asked the same node. | The hint is always kept. A running task reports the ranges that it refuses, and the round offers them again within 2 s. |
| A task that missed the round's 20 s got no successor until the round after the next, with twice the data. | A round waits 30 s, and starts a late node's next task as soon as the last has ended. |
| A new leader read the description and the catalog of every delta, up to 480 requests for each partition. | It reads the last delta, which says that the chain stores no record as lost. It reads the others only for a moved or large blob, a report of damage, a rollup or a new base. It still [checks the descriptions of a short chain](new-leader-extends-damaged-chain.md). |
| While the key archive lagged, each round left the repository idle for 15 s. | After one failure, that wait overlaps the deltas. |
| The fifth partition of a node could begin after the time limit for photos, and then copied one a round. | It may start 64 chunks, which run together. |

**Measured** in virtual time, with 12 nodes, 36 partitions, and a repository whose reads and writes share 1.3 times the bandwidth of the new data (2.4 MB/s). The model has no photos.

| Oldest recovery point | Before, one run | After, eight runs |
|---|---|---|
| Three minutes without a fault | 112 s | 31 s |
| Every 47 s, a third of the leaders change and two partitions split | 223 s, and growing | 35 to 46 s |
| A node whose tasks take 24 s loses a partition | 72 s | 48 s |
| From 30 s after an outage of the key archive of 4 minutes | 114 s with all other fixes | 38 s in three runs |
| Reads of the idle cluster | 9.5 MB/s | at most 2.1 MB/s |

**A wrong attempt** offered every unfinished range to another replica every 5 s. New leaders then repeated deltas that the former ones were about to finish, and the recovery point reached 83 s. They now wait until the task is 20 s old.

**Tests.** `internal/backup/archiver_load_test.go` and `layers/chain_cost_test.go`.

**Cost.** Damage in a long chain is found later: a pass takes about 10 minutes for each GiB in the chains of the whole cluster. At full size, the next backup therefore replaces a chain before most of it is read. Every check still reads each delta's description and a random sample. Until a new leader has read its chain, it copies a renamed photo of up to 8 MiB again, as it does one of the base.
