# Volumes: replicas that merge by union

## Problem

A photo lay on the three voters of its partition, as one file per MiB. A node was the unit of failure, a replaced disk took a calculated 21 hours, and eight damaged index bytes
discarded a whole store. The design asked for volumes on any three disks, written without an agreement on offsets. A mistake in sealing, deleting or repairing them loses data silently.

## The rules

- **No order, so no log.** Chunks are immutable and deletions are final, so a replica is two growing sets. The third copy, catching up, sealing, moving, and healing damage are then
  one operation: compare 256 digests and copy what is missing. A cursor into each replica's appends was considered for open volumes, and dropped because it needs a second mechanism for sealed ones.
- **Check the generation after the sync.** The first plan drained writes before a listing. Checking again after the chunk has entered the index gives the same fence with no waiting.
- **Generations are not stored on disk.** A disk acknowledges nothing until it has registered through the controller's log and its node has a map at least that recent. Sealing thus needs no write, on a full disk too.
- **Joint quorums for deletions.** Refusing deletions during a move was simpler, but a move that is stuck on a full disk would have blocked the deletions that free it.
- **A replica destroys itself, on its own evidence.** It asks the three members. That made it safe to rebuild a volume from one survivor, which the planner must do when two disks are gone, and made a
  rebuilt controller harmless. Retirement is the one exception, so a volume that was ever rebuilt without a majority is never retired.
- **A rolled-back disk takes a new ID.** A flag for an untrusted member would have touched every quorum. With a new ID there is one case, a lost disk, and its old files are strays that repair prefers as destinations.

The simulation found no violation in 12,000 seeds, with 4.2 million acknowledgements, 1.4 million moves and 7,000 rollbacks. Its first version had passed too, and proved little: of twelve planted bugs, one survived 600 seeds and
two needed about 300. Commands had always committed within 400 ms, syncs were rarely slow, and a handoff was checked only for the last copy. With late commits, slower syncs and a check for three copies, each is
caught within seconds.

**A wrong guess.** A relearned volume first got a random generation, since only equality matters for safety. A client that still had the larger, old one was told "unavailable" instead of "stale", and failed a
deletion. The generation is now the time.

## Freeing space

Deleted chunks become holes. Compaction was not built: it needs free space, which a full disk lacks, and it copies a deleted photo's neighbours. The price is padding to the block size, 0.4% of a 1 MiB
chunk, and sparse volumes that are never merged. A reserve file for deletion records was dropped in favour of punching the holes first.

## Volume size

With a volume at 1/16 of the mean disk, the planner's model repaired a node 2.5 to 3.0 times as fast on 48 nodes as on 12: its 64 volumes went to 60 disks, and the slowest got two. At 1/64 the
factor is 3.7 to 4.7, and real stores with throttled disks gave 3.3. A second term, 1/16,384 of all bytes, keeps 2 PB at 194,000 volumes.

A volume whose member is down is paused, not sealed. Sealing would add 36 small volumes for each node of a rolling restart (calculated).

Sorting repairs by their live copies did not put the endangered ones first: in the model, all 32 volumes with two copies finished before the last of 8 with one, because they shared its destinations. A disk that
receives an endangered volume now starts no other repair.

## The scheduler

Its first version paused a background class only for callers that had not queued yet. With 16 callers, repair took 81% of a busy device in place of 50%, and a scrub 31% in place of 10%. The pause now applies at admission.

## Writes and reads

`bench --concurrency 48 --size 2MiB` for 3 s on fresh clusters, alternating. Other jobs used the same disk, at a load average of 80 to 100, so only large differences would show.

| Version | 2 MiB writes/s | 2 MiB reads/s, without the gateway's cache |
|---|---|---|
| 0.2.0 | 229; 246; 156; 157; 179 | 1,962; 1,695 |
| Volumes | 236; 177; 135; 180; 183 | 2,144; 2,204 |
| Volumes, with the sync outside the scheduler | 117; 172; 215 (beside the last three) | |

Writers spend about half of their turn in `fdatasync`, so syncing outside the scheduler looked like a gain. None could be measured, and it loosens the bound on what a log sync waits behind, so it was not kept.
`BenchmarkChunkWrites`, whose three stores share one scheduler, reached 52 to 103% of a third of the disk's rate in five runs. It needs a quiet machine.

**A queue limit of 128 MiB for each disk was too low.** With 256 uploads in flight it refused copies, which repair then made, and chunks went to a second volume. Three alternating runs of 2 s:

| Limit for a node's one disk | 2 MiB writes/s | Share of the written bytes that repair copied | Requests refused |
|---|---|---|---|
| 128 MiB | 91; 37; 106 | 13%; 8%; 19% | 6; 199; 0 |
| 768 MiB | 116; 129; 179 | 2%; 1%; 0.5% | None |

## Idle cost

A node with 10 million tiny chunks first used 7.2% of a core, nearly all in the scrub: a stable sort of each volume's entries, and an index lookup for each intact chunk. Without those two, and with the
scrub's floor halved to 512 KiB/s, it uses 1.6%. The three were not timed separately.

A planning pass over 200,000 volumes takes 0.5 to 0.9 s on the loaded machine, nearly all in cache misses, and heartbeats wait for it. Storing the replicas' reports inside each volume's entry gained nothing
measurable and was reverted. A pass over only the changed volumes is the next step if clusters grow beyond 2 PB.

## Measurements at scale

All are from one 32-core machine that other jobs kept at a load average of 60 to 200. Run each benchmark with `go test -run '^$' -benchtime 1x -bench NAME PACKAGE`.

| Measure | Result | Method |
|---|---|---|
| A node with 10 million chunks in 1,200 volumes on 12 directories | Ready 0.6 to 0.8 s after a kill, with a cold page cache; 565 MiB resident; 1.6% of a core while it scrubs; 2,424 files | `TenMillionChunks ./internal/storage/blob`: a real process, 16-byte chunks, one device |
| Repair of one node's bytes on 9 and on 36 nodes | 26.6 s and 8.1 s; the copied bytes equal the lost ones | `Repair ./test/blobs`: stores in one process, each disk throttled to one operation per 60 ms |
| 2 PB on 600 nodes of 12 disks | 128,000 volumes; a map of 6.5 MB; a controller snapshot of 8.2 MB; a planning pass of 0.09 s; nodes within 1.5% of the mean | `TwoPetabytes/fresh ./internal/controller/volumes`: the real planner on modelled nodes, in 3 minutes |
| The same after five years | 184,000 volumes; a map of 12 MB; a snapshot of 16 MB; a pass of 0.08 s; nodes within 6.4% | `TwoPetabytes/five-years` with `-timeout 2h`, in 37 minutes. Each month replaces 5% of the bytes and reboots every node; 2% of the disks fail each year. |
| Repair of 10 TB, in both | 14.5 minutes after the repair delay | Calculated by that model, for disks that each copy 40 MB/s and unlimited sources; the slowest of three nodes |
| Random nodes lost at once, in both | Six lose data with a probability of 0.6%, and twelve with 6%; a loss averages 210 GB | 500,000 draws from that model's placement |
| Growth from 3 nodes to 100 | Nodes within 6% of the mean at 12, 40 and 100 | `TestGrowthFromThreeToAHundredNodesBalancesBytes`, in the same model |
