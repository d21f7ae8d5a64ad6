# Splitting partitions

## Problem

The partition count was fixed by `init`. The documented 16 left 6 of 54 nodes empty, and a count that suits 600 nodes costs a small cluster its batching.
With blobs in volumes a partition holds only records, so it can be small and split often.

## Index keys

| Option | For | Against |
|---|---|---|
| Keep the partition ID in the key, and copy half at a split | No migration | A split rewrites half an index, and stalls or needs a second mechanism |
| A local key space ID that a child shares with its parent, and a snapshot replaces | No migration, and snapshots never overlap | Stale copies of a range can coexist on a node, and each reader must know which is whose |
| **A section byte, then the storage ID** | A split writes two state records; one owner for each user on a node | A migration, and a snapshot waits while a lagging parent holds its range |

The section byte comes first because a start loads every fence and config. With the storage ID in front, that would read all records.

## Making the split durable

The first plan split the write buffers in memory and started the child at once. Its log could then be durable while its data was not, and three separate cases
(a snapshot of the parent, its removal, a commit index that was never synced) each needed a repair. Writing both halves in one ingestion before the child has a log
removed all three. It takes 2 to 4 ms on the Raft worker at 20,000 writes/s, plus any checkpoint that is running.

## What would have lost data

All but one of these were found on paper. Tests fail without the vote and without the splits in the offer; the first item has no test.

- Reclamation listed the partitions and then opened their views. A split in between hid the child, whose values were then garbage. Views are now opened under the ingestion lock.
- A view was registered before its range was read, so reclamation could take it for empty. This one was found by the race detector.
- An empty replica did not vote. With one replica lost and one that had skipped the split by a snapshot, the child had no majority after a single failure.
- A replica could acknowledge the split, fall behind, and skip it by a snapshot too, which left the child on one disk. An offer now lists the splits, and the recipient applies those in its log.
- A lagging replica can create a child that a rebuilt controller has never heard of, and the node deleted whatever its map lacked. It now deletes only what it has reported.
- Clearing the outgoing replicas during a pending split could release a voter of the child. Membership reports wait for the split, so the child's record can be a plain copy.

Letting the controller withdraw a split needed a second replicated decision in the partition. Choosing the key first makes every pending split possible, so none is ever withdrawn.

The child gets a copy of the sessions, but no request uses it: a retry goes to the parent, which remembers every status of the batch.

## The stall

Slowest write around a split, 64 writers, in one process on a busy machine, where the slowest write without a split was 7 to 16 ms:

| Variant | Median of ten splits |
|---|---|
| The child is also started empty on every node the moment that one has split | 33 to 220 ms |
| The controller's instruction follows 50 ms later, as it does in a cluster | 26 to 28 ms |

An empty child makes its leader try a snapshot and back off, which explains the first row. Two smaller changes were not timed by themselves. The leader appends an empty
entry after the split, because followers otherwise learn of the commit up to 250 ms later. And a child that starts for the first time compares logs with a majority instead of waiting up to 500 ms for all.

Eight splits during 15 s at 20,000 writes/s on a real cluster gave a p99 of 20.1 ms and a maximum of 74 ms, against 21.4 and 61 ms without splits (one run each).

## The cost for small writes

CPU time of `BenchmarkNoteWrites` (400,000 writes, client and three replicas in one process), three alternating runs of each commit and its parent on a busy machine.
The ranges overlap each time, and a write still makes two allocations.

| Change | Before | After |
|---|---|---|
| Index keys by storage ID | 15.0 to 15.5 s | 14.8 to 15.5 s |
| Routing by range, and the range check at apply | 15.0 to 15.7 s | 15.4 to 16.9 s |
| Counting requests | 14.9 to 17.3 s | 15.8 to 17.0 s |

## Balancing

Replica counts no longer say anything once ranges differ. In a simulated growth from 3 to 102 nodes, the worst node was this far from the mean:

| Weight | Bytes | Load |
|---|---|---|
| One number, the mean of the shares of bytes and load | 14 to 20% | 14 to 24% |
| **Both numbers; a move must lower the sum of squares, with bytes counting double** | 8 to 9% | 7 to 10% |

With one number, a node with many cold bytes looks like one with a few hot partitions, and nothing exchanges them.

The set of nodes shrinks only after a day at half its need. Anything quicker would move every record twice a day.

## Stalls and growth

| Measure | Result | Command |
|---|---|---|
| Slowest write around a split, 64 writers on one partition | Median of ten splits 26 to 28 ms, against 7 to 16 ms without a split; worst 161 ms | `go test ./internal/storage/partition -run none -bench SplitStall -benchtime 10x` |
| Growth from 3 to 102 nodes, simulated with 200,000 users of skewed size and load | Every node has two peers, and is within 10% of the mean bytes and 20% of the mean load | `go test ./internal/controller/topology -run Growth -v` |
| Growth from 3 to 15 real nodes in two minutes, at 6,000 requests/s and a limit of 850 for each node | 96 partitions; every node within 5% of the mean bytes and load; none of 1.4 million requests failed | `go test ./test/scale -run none -bench Growth -benchtime 1x` |

The first and last rows were measured on a busy 32-core machine, the last with a planner that moved only single replicas.
