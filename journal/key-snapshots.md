# Snapshots for a returning key node

**Problem.** In a [run with 40 million users](large-run-with-volumes.md), a key node that had missed a purge never became ready. Its snapshot took 158 to 199 s, the leader truncated
its log meanwhile, and the second snapshot filled a disk of 24 GB, three times the size of the database.

## The old copy stayed on disk

A restore cleared the database with a range deletion. Pebble frees such tables only in a compaction, and a sorted import adds too few sublevels to trigger one.
`TestRepeatedImportsKeepOneCopyOnDisk` reproduced that with 4 MB.

| Option | Why or why not |
|---|---|
| Compact after the range deletion | An open snapshot or a scrub still keeps every table. |
| Close the database and remove its directory | Lookups and the loader hold it, so each would need a lock. |
| Excise the whole key range | Chosen. It is one change to the manifest. |

An excise also empties open snapshots. A deposed leader could thus have written an empty base to the key archive, so the reads of a snapshot fail after a clear.
The scrub now reads a snapshot too, because its iterator would otherwise keep the old tables for minutes. The condition for destroying the old copy is unchanged: a leader offers an entry
that this replica lacks and a majority has.

## The leader truncated what the recipient needed next

| Option | Why or why not |
|---|---|
| A larger `--retained-log-bytes` | Any constant is too small for some database, and every node pays for it while one is down. |
| Keep everything until the recipient has caught up | A slow recipient fills the leader's disk. |
| Keep as many more bytes as the snapshot has had so far | Chosen. Beyond that, another snapshot is cheaper than the log. |

Only the leader does so, so a failover during the catch-up still costs a second snapshot. Storage nodes do not: their snapshots are incremental, and their disks may be nearly full.
The first version of the test failed with the fix too, because it ignored that the log pads each batch.

## Speed

Three key nodes with 3 million users ran on loopback on a busy machine. The builds alternated, and a timeout ended the series before the last two runs.

| Build | Transfer, s | Recipient's files after it, MiB |
|---|---|---|
| Before | 9.4; 8.0; 7.1 | 645; 1,300; 686 |
| Excise | 6.6; 7.3 | 698; 676 |
| Excise, and export, transfer and import overlapping | 5.1; 4.4 | 816; 666 |

The transfer still waits for a reply to each MiB. A window was not built, because it would compete with the purge for the leader's uplink.

With 40 million users on separate machines, the snapshot took 87 s instead of 158, and the node was ready at once. Its files fell to 291 MiB within 3 s of its start, and stayed under 7 GiB.
4 million users were created meanwhile, and the leader's log reached at least 641 MiB against 577 on the followers, so the extra retention was used.
