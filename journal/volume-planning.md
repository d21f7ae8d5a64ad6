# Planning volumes over years and through large faults

## Problem

The replicas' protocol survived every crash, and the planning around it did not. Missing files looked like deletions, repair filled the disks after the loss of a zone, a move could hold its
volume for good, the number of volumes only grew, and each pass over all of them held the mutex that heartbeats need.

## Retirement

Retirement was the one destruction that rested on the controller's word. Now a replica of a retired volume keeps any chunk that it has no deletion for, and the controller relearns the volume. The
price is that a disk which was away during the deletions brings back garbage, which is copied twice before the sweep deletes it again.

The controller also needs to tell "deleted" from "missing". The first idea was a nonzero digest as the sign of deletions. It fails as soon as a user deletes one photo of a lost volume: all three
members then have a deletion and no chunk. The record now says that the volume has held chunks, and some member must show a chunks file.

Lost volumes could have been archived for `key-service recover`. That misses those lost in the same disaster, and does not say when a loss is over. The partitions own both facts, so the controller
reads their references. While a volume is still referenced the scan ends at the first page that names it; a whole scan runs once after a recovery, and once when a loss has been repaired.

## Space

In the model, with nine disks 70% full and one zone down for a day, release 0.3.0 copied 1 TB within the hour and filled disks to 100%. Now nothing is copied in that hour, and no disk passes 80%.
A reserve alone would have spent the hour on copies that are discarded when the zone returns, and a delay alone would only postpone the outage.

## Reuse instead of merging

Merging sparse volumes would rewrite manifests, or add a forwarding entry to every node's map. Opening one again copies nothing, and needs only a new generation. It also reuses the small volumes from the
time when the cluster was small: 50 TB on 90 nodes are 5,760 volumes with it and 17,892 without, and after eight modelled months 5,760 and 19,188. A fresh 2 PB went from 194,000 to 128,000.

Over five modelled years at 2 PB the count rose by 5,000 a month, because reboots seal open volumes early and no older one is sparse yet. It levelled off at 181,000 in the second year and ended at 184,000,
1.44 times the fresh count. The map still grew by a factor of 1.8, because retired IDs stay in it.

Reuse does not shrink the count when the live bytes shrink, but a fresh cluster's volumes would be smaller too: after 90% of 16 TB on 30 modelled nodes were deleted, there were 1,918 volumes, and
1,920 in a fresh cluster. Removing disks would need merging. A volume keeps a 32-byte entry for every upload that was ever deleted from it.

## Passes

Heartbeats go through a queue with its own mutex. A pass visits the disks and the active volumes; a sealed, healthy one is only a term in its disks' sums until something about it changes. Every volume
with a member down is active, so the loss of a zone brings back the full pass. That delays decisions, but no heartbeat. At 2 PB, single passes with rebalancing took 77 and 89 ms on a
loaded machine, against 0.5 s before.

## Stalled moves

A destination reports no progress while it reads its copy back, so the timeout grows by a second for each 4 MiB. A counter of verified bytes would notice a stall in a half-copied volume sooner
than that half hour, but nodes of release 0.3.0 send none.

## The sweep

It was one volume at a time, 23 days for a billion uploads. Volumes now start at a fixed pace and overlap. With 200,000 volumes of 80 s each and a new leader every hour, a sweep takes 116 hours of simulated time.

## Volumes that stayed under-replicated

A test saw five volumes under-replicated for two minutes with no move. The first guess, that the incremental pass had lost them, was wrong: in 100 random fault sequences it agrees with a full pass.
Lost volumes had been retired just before their disk returned. A relearned volume waited one repair delay for more holders, counted from the last change of its record, and so once for each vacancy.
Delaying the disk's return by 10 s reproduced it. A flag in the leader's memory would not have survived an election. Now only a rebuilt controller waits, as long as it would for a silent member.

An open volume whose chunks were all deleted before their third copy also stayed under-replicated, because that member never got a chunks file. It is now sealed and retired.

A second timeout, after a rollback of the whole cluster, was unrelated. The copy had been taken between a hold and its release, and the checker waited for the receipt of an erasure that was held again.
