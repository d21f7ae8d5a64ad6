# The app workload on 600 storage nodes

**Problem.** The [earlier large run](large-run.md) had only 1 KiB writes, and neither backups nor the key archive. [scale.md](../docs/scale.md) has the setup and the figures
of run 3. Runs 1 and 2 ran commit dea778b. No more than 500 machines were available in all, so 213 of the blob machines ran two nodes.

## Rehearsals on 55 machines

| Version | Writes/s | Write p50; p99, ms | Floor p50; p99 | A record node's cores; TCP segments/s |
|---|---|---|---|---|
| 0.3.0, nine record nodes of 8 cores | 60,000 | 24; 110 | 17; 61 | 1.6; 81,000 |
| Shared read confirmations and storage rounds, 4 cores | 50,000 | 24; 643 | 13; 154 | 1.06; 54,000 |
| The same, each generator sending to all 12 gateways | 50,000 | 38; 246 | 19; 115 | 1.08; 53,000 |

No CPU was short, and the hops to the record nodes took twice as long as the others, so packets became the target of the [work on many nodes](many-nodes.md).

In the second row each generator had one gateway, and two of them had a p99 above 500 ms while the other ten had 58 to 110. One gateway lost half its cores to other guests. The generator now bounds each
gateway's load as the shipped HAProxy does. Sending to all gateways cost a third more packets on each generator and raised the floor too, so the large run gave each generator four.

Two alarms were false:

- The generator reported seven lost writes. With `--reuse-objects` it deleted the note that it would create next, without recording that deletion. All examples had that index, and the reports ended with the fix.
- After three record nodes were wiped, no restore ran. Its message was not kept, but six more partitions had lost two replicas, and a restore refuses to start until `partition recover` has dealt with those.

## Run 1: the purge fell to 1,000 removals/s

The first key leader removed 3,600 users/s. After it was killed, its successor lost 3.5 of 8 cores to other guests, and the rate fell to the [pacer's](leader-uplink.md) floor.
I blamed that machine and killed the leader again. That guess was wrong: the third leader managed only 1,000 to 2,500/s.

The pacer called a round trip delayed if it exceeded twice the recent *minimum* by 10 ms. On this network the minimum is 3 ms and the median 13, with or without epochs. A model with such jitter
gave 1,015 and 1,095 removals/s. The baseline now also follows the mean round trip while the rate is at its floor, because pacing cannot shorten that. The model then gives the full rate, and the
test of a full uplink still passes. On the cluster, the corrected leader worked off the backlog at about 7,000/s. Raising the floor was rejected, because it would flood a slow link.

All 2,001,600 receipts arrived, with a p99 of 220 s, and no answer was wrong. But I restarted the key nodes 25 s apart to install the fix, with one already down, and 1 million writes were refused in 13 s.
[catch-up.md](catch-up.md) has the cause of those slow restarts, and of the 20,000 refusals after the zone returned.

## Run 2

It differed only in the pacer, and kept 3,600 removals/s under the leader that had failed to before. Its backup was cancelled after 150 s, because the repository had no room for a second one.

## What else the runs found

- **Bulk creation outran the key archive.** At 180,000 users/s against 19 MB/s, the buffer overflowed, and a new base took over six minutes. The same happened before the headroom runs, whose
  13,426 erasures got no receipt in time. Two drills that began then failed after 8.5 minutes with a gap, while `status` said recoverable.
- **`safe-to-stop` counted a key node that was still restoring its snapshot.** That node later filled its disk with a second snapshot, and the run ended before it was ready.
- **108 partitions still split into 216** during the preload, and the record nodes ended with many more than two peers each. The gain of few peers is therefore missing from these figures.
- **`partition recover` had not returned after 90 s,** when six partitions had no survivor. The restore that followed succeeded. It waits for two new replicas of each recovered partition and for all fences; which was slow is unknown.
- **Unexplained:** two episodes of about 3 s with 503s and no injected fault, in each run. They fit a stalled connection between one gateway and one record node. The few closed connections fit the
  gateway's idle timeout, which was not confirmed either.

## Run 3

It ran commit dc11579 on a new cluster, without a rehearsal on separate machines. The limit of 500 machines still held. That build added [paced catch-up](catch-up.md), the
[snapshot changes](key-snapshots.md), two peers for each record node, and new admission and reclamation, so no difference below belongs to one change alone.

| Measure | Run 2 | Run 3 |
|---|---|---|
| Write p99; floor p99, ms | 110; 58 | 109; 51 |
| A record node's cores with the tunnel | 2.7 | 2.3 |
| Writes refused outside the slow link | 1,073 | 0 |
| Write p99 while a zone is cut off; while it catches up, ms | 116; 451 | 186; 473 |
| Write p99 with one link delayed by 100 ms | 101 ms | 1,286 ms, and 28,205 refused |
| Restart of a key node | 27 to 48 s without appends (run 1) | Ready after 17 s |
| Key node that missed the wave | Never ready | Ready after 87 s |
| Key archive during bulk creation | A gap of minutes | At most 2.8 s behind, at 157,000 users/s |

- **The slow link got worse.** The median refusal took 5 ms, less than the delayed link allows, so gateways refused. Their new admission is the suspect; that was not confirmed.
- **Pacing did not lower the p99 after a zone's return,** against the model's prediction.
- **Two peers for each node did not move the p99.** The 216 partitions stayed on 12 node triples. Losing a triple now loses 18 partitions and leaves none with a minority, so the slow `partition recover` of run 2 was not exercised.
- **A million writes/s filled three record disks** to under 0.1 GiB in the last seconds of the second run. What those nodes did then was not examined.
- I first read one generator's 20% of 503s in the closed loop as the cluster's. The total was 1.4%. Four generators, probably those with the most popular users, got nearly all.
