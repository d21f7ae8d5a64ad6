# Manifests, uploads and the deletion queue

## Problem

Up to 0.2.0 a chunk lay on the voters of its partition, and each replica found its garbage by comparing its files with its own index. Once chunks
lie in volumes on other nodes, a partition has to say what to delete, and nothing local can find a leak. A mistake in one direction loses a photo
on all three replicas at once; in the other it keeps an erased user's bytes for good.

The last commit in which clusters stored every blob in chunk files is `4b99ae1`. `cd69a77` (0.2.0) has it with its tuning: the reuse of deleted files, removed
since, is described in [chunk-writes.md](chunk-writes.md). What remains is in the files named `chunkfiles*`, because a rolling upgrade must still
write and read that format, and a migration must read it.

## Who notices that a blob has died

The plan was that the commit which drops the last reference writes a queue entry. But an overwrite does not know what it replaces: nine in ten writes
are blind puts of notes, and any of them may replace a photo.

| Option | Cost | Verdict |
|---|---|---|
| Read the old index entry in every put | 9.7 to 11.2 µs per put and replica instead of 1.1 to 1.4 (wall time, 5 million records, uniform keys, three alternating runs on a busy machine) | About 27 µs on a write that costs 137. Rejected. |
| A filter in memory over the keys that have blobs | Not built. It must be rebuilt after each start and snapshot, and a false negative makes replicas diverge. Fences would still need another path. | Rejected |
| Compare a list of uploads with the records, and delete what is not mentioned | No cost per write | One lost index entry on the leader would delete the photo everywhere. Rejected. |
| An entry for each upload that names its record. It is dead once that key has a later revision without it. | Nothing for notes. Each photo adds 1.2 µs to a reclamation pass (a note takes 0.27), and takes about 210 bytes of index with its record. | Chosen |

With the last option the replacing commit still is what queues the deletion, and the evidence is positive. Two details took a second attempt:

- Tombstones are purged locally, so the evidence could vanish before a volume came back. A pass now spares the tombstones that dead uploads depend on.
- That was not enough under a hold: the retained record keeps the upload referenced, so its tombstone was not spared. Applying a commit of a held user
  reads the old entry anyway, and marks the upload released.

The price is delay. A blob is deleted after the next reclamation pass, which on a node with 100 million records comes every 17 minutes.

## Uploads without a round trip

Opening an upload before its first chunk cost one Raft round. Sending both at once leaves a window in which a gateway dies with a chunk stored and
the partition unaware.

| Option | Verdict |
|---|---|
| Reserve upload IDs in advance | One reservation for each gateway, partition and volume, and volumes change every few seconds. Rejected. |
| Have the volume's replicas tell the partition | A storage node knows only its own partitions. Rejected. |
| No opening at all; a sweep aborts whatever is uncommitted after a time | Saves a command, but a commit could then arrive after its abort had been forgotten, so every abort would have to be kept for good. Rejected. |
| Open in parallel, and sweep the volumes for what no partition knows | Chosen |

The first design of the sweep forgot an upload once its chunks were deleted. A gateway that was paused between its chunk and its opening could then
open and commit an upload without chunks. An upload that the sweep has aborted now stays in the index. That is rare, so the sweep looks twice before it
reports one, since an upload that was deleted between the listing and the lookup looks the same.

## Readers

Downloads hold leases in the leader's memory, and a new leader waits out one lease before it deletes anything, so a download costs no log entry. The clock
decides only whether a download of a replaced object fails, never what it returns. A backup would report a missing chunk as damage, so its pin is replicated,
and it checks that the pin still exists before it believes that a chunk is missing.

## Migration

Rewriting each record through an ordinary commit would have needed no new operation, but a held user would then retain every old record with its chunk files,
and a full disk would refuse it. Keeping the revision would have hidden the change from incremental snapshots. So the relocation is an operation that changes
the references and the revision and keeps the payload where it is.

With 1,000 MiB of photos and room for a third of them, and every storage node killed repeatedly, the move took 116 s (one run on a busy machine). The limit
there is the eighth of the free space that a node may move between two reclamation passes.

## Speed against 0.2.0

Three alternating runs of a local cluster with one gateway, 2 MiB objects, 16 clients and no chunk cache, at a load average of 70 to 110 from other work:

| | 0.2.0 | Volumes |
|---|---|---|
| Uploads/s | 172, 106, 51 | 146, 106, 67 |
| Reads/s | 1,299, 1,222, 727 | 968, 1,315, 1,274 |

The runs differ more than the versions do, so this shows only that there is no gross loss. The round trips saved do not show on one machine.
