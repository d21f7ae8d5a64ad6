# K54: bases that restart, and work that grew with the number of erasures

**Found by** [the run on 600 nodes](key-archive-bases-at-full-size.md), and by a review of release 0.7.0 before its repetition.

| Fault | Fix | Test |
|---|---|---|
| A mirror that was silent for 5 s lost its connection, and with it an unfinished base of minutes. | During a base, the writer repeats each unanswered call for up to a minute, unless the node refuses connections. | `TestSilentMirrorKeepsItsUnfinishedBase` |
| Each new leader waited 60 s, and then wrote 4 GB at 32 MiB/s. In shorter terms the segments grew without a limit. | A leader that finds 1.5 times the segments that demand a base starts at once, at up to 200 MiB/s. After a failure it still waits, since its base may have filled the disk. | `TestNewLeaderWritesAnOverdueBaseAtOnceAndAtFullSpeed` |
| After a skip of terms, each storage node read all erased users: 43 MB for 2 million, again after each error and each move of a leader. | Each partition reads its own range, from an index by storage ID. | `TestPartitionIsToldOfTheFencesAndHoldsThatItMayLack` |
| Each query of a partition for its fences scanned the pending erasures from the first one, past the deleted record of each completed erasure. With 0.5 to 2 million such records, one scan of the database took 36 to 131 ms, against 0.03 ms from their end. | The leader continues from the first pending erasure that it has found. | The same |

The queries to observers, the comparison with the mirrors and the lists of holds needed no change, by reading. They are batched for each node, run only after restarts, or share one scan.

**Cost.** An overdue base takes about two cores and the leader's uplink right after an election.

**What remains.** A base needs one term that is as long as its transfer: for 5.7 GB, 27 s at 200 MiB/s, and about two minutes on a disk of 50 MB/s. Handovers [back off](flapping-at-full-size.md), so only repeated kills can prevent that.
None of this was measured at full size.

**Resuming a base on the next leader was not built.** Every key node would have to hold a snapshot of the same command, and loses it at its own restart, so repeated kills would defeat that too.
