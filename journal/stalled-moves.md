# A move that never began, and leaders on full disks

## The move

`TestStorageNodeWithFailedDiskIsRebuiltElsewhere/hung` once timed out with one partition moving, no learner added and no warning.
Four copies of that test side by side did not repeat it. Reading the code gave the cause:

1. A leader on a hung disk hands over when its own sync times out. A partition that gets no write has no sync, so it keeps that leader.
2. Only the leader's agent starts a move.
3. That agent deletes the replica of the first finished move, and blocks on the disk for good.

Later, two copies confined to two busy cores repeated it in 1 of 41 runs of release 0.3.0. With the fix, none of 58 runs stalled; two more failed during setup with full disks.
Without load and with one move at a time, the old code stalled in this way in one of three runs. The order of the moves decides.
The same kind of fault needs no disk: a leader that is cut off from the controller, but not from its peers, never hears of a move.
That case does not depend on the order. `TestMovesFinishWithoutTheLeadersAgent` has both.

| Option | Verdict |
|---|---|
| Delete replicas in the background | Removes one of several calls that block, and leaves the cut-off leader |
| The node stops answering pings while its disk hangs | With two hung disks, reads that work today would stop |
| Followers forward the target to the leader | The leader would act on a map that it has not confirmed, and its agent must still report the result |
| **Followers ask to take over a move that the leader does not drive** | Chosen. It needs nothing from the failed node, since a leader that does not answer is replaced by an election |

Two related faults were found on the way. An unsynced state record blocked proposals without starting the sync timeout. A gateway kept
sending to a leader that let its requests time out, so no follower ever verified that leader.

## The full disk

One limit of 320 MiB both took leadership away and gave it back, although a 64 MiB segment or one reclamation pass crosses it.
Between the reserve of 256 MiB and the agent's next pass, the leader refused writes.

A disk now counts as low from 512 MiB until it has 768 MiB again. A wider margin alone would still lose to a fast writer, so a leader
below its reserve also hands over from the write path, and redirects the write. The new fault test got a 503 within seconds before, and gets none now.
