# Adopting surviving chunks

## Problem

Release 0.3.0 copied every blob again when only the records were lost. For 480 notes of 1,000 bytes and 47 MB of photos, the restore read 47.4 MB from the repository and wrote 141 MB to
the volumes. With blob disks more than half full it could not finish.

Taking the old chunks over is unsafe while a deletion is final: the lost partition's deletion may be on its way, on one replica, or on a disk that returns later.

## Options

| Question | Options | Choice |
|---|---|---|
| How does a restore find the chunks? | Scan the volumes' headers; or store upload and extents in the backup | The backup. A scan costs a disk read for each upload, and a cluster-wide table. Backups of 0.3.0 therefore still copy, and the first backup at version 3 writes all records again. |
| What orders a deletion and an adoption? | The incarnation; or the incarnation and the revision of the upload's entry | Both. A partition forgets an upload after deleting it, so it cannot refuse all that it has declared dead. With the incarnation alone, a disk that returned with that deletion would undo a later adoption by the same incarnation. |
| What if a replica has already applied a deletion? | Cancel its pending hole punches; or let it refuse and copy the chunks again | It refuses. The deletion has removed the index entries, and the holes follow at once unless the disk is busy. No range is reused, so no pending hole concerns a chunk that is in the index. |
| What ends an adoption that no commit takes? | An abort, as for other uploads; or forgetting it | Forgetting. An abort would delete surviving chunks whenever a restore was interrupted. |
| Which deletions have a stamp? | All; or those of adopted and swept uploads | Only those. A stamp adds 40 bytes on disk and 40 in memory. |

These were decided by reasoning. Only the chosen design was built.

The deletions file is replayed after the stored index, which has two traps. Replaying a superseded deletion removes the chunks that repair has copied since. Skipping it leaves index
entries that point at holes. So an adoption that supersedes a deletion stores the file's end offset, and only records before that are garbage.

## Results

The same restore reads 0.66 to 0.67 MB (two runs), which is 1.4 times the notes' plaintext, and writes no chunk. Another succeeds on blob disks with 512 KiB free.

## What failed

- In the simulation, seeds 4 and 13 never converged. A replaced replica held a deletion without a stamp, which the members had superseded. It waited forever for them to list that deletion.
- The client took one replica's "deleted" as final, so it would have refused to read an adopted chunk. It now needs a majority.
- Wrong guess: that an upload belongs to one record. Under a hold, a retained record shares it with the noncurrent version. Both were adopted at once, and the second commit was refused. The second is now copied.
