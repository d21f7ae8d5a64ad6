# Read errors, mount points and other faults of one disk

## A failed read is not missing data

Release 0.3.0 replaced a sector that returned EIO with zeros, so that one bad sector would not cost a whole volume. While a replica loaded, those zeros were
taken for content. A record in the last 4 MiB then counted as torn and was freed, and a record whose header was hit was left out of the next index. The record
engine had the same fault twice: a pack whose trailer failed to read at the start was deleted as empty, and compaction dropped values after a few immediate retries.

| Option | Result |
|---|---|
| Fail the load until every sector reads | Safe and short, but one bad sector takes up to 16 GiB of intact chunks out of service, possibly their last copy. |
| Record the unreadable ranges in the index | Needs a new format, which release 0.3.0 would take for a damaged index. |
| Forget a range once the replica has copied from every other member | Proves nothing if the others failed at the same time, as behind one controller or SAN. |
| Keep the ranges in memory, store no index while there are any, and read them again | Chosen. A restart scans them again because the index does not cover them. |

A sector counts as lost after an hour of failures, for blobs only if the disk's probes succeeded throughout. The hour is a judgement, not a measurement: it is far
longer than a link reset, and it bounds how long a bad sector can delay a drain.

## Mount points

The controller refused an empty directory only on the root filesystem. No rule without history can do better, because `/srv/disk-1/blobs` on the filesystem of `/srv`
is a valid configuration. The history could have gone into the controller's disk record, but a disk registered during the upgrade would have lacked it at the next reboot,
a recovery of the key service would have lost it, and the node has created files by the time it registers. So the node keeps it in its data directory. A disk that has never
been mounted under this release is not covered.

## Replacing a disk that hangs

The goroutine that would have noticed the replacement was the one that hung. A second goroutine that calls `stat` can hang in the same way, so the node reads
`/proc/self/mountinfo`. The old disk's operations may resume at any time, and they name files by path, so they are cut off from the directory before the new disk opens.
Pebble's `Lock` had to go as well: it refuses a path that the process has locked before, and it holds a global mutex during its I/O.

## Btrfs

A batch of up to 4 MiB was one write, and so one extent, which Btrfs frees only as a whole. After 256 chunks of 250 kB were written by 32 writers and three quarters
were deleted, the filesystem used 66.7 MB for 16 MB of live chunks. With one write for each record, and still one sync for each batch, it uses 22.4 MB, metadata included
(`TestDeletionFreesSpaceOnBtrfs`, one run each). The cost in throughput was not measured. Extents that 0.3.0 wrote stay until their last chunk is deleted or their volume moves.

## Retrying a chunk

A chunk tried each open volume once. That was too few attempts for a pause of two nodes, and too many for an outage, because each attempt left a copy on the
remaining member: 4 MB of failed uploads left 36 MB. Retrying only the same volume leaves one copy, but fails although other volumes have a majority. Now a chunk retries
until its timeout, and is sent again only to a volume whose majority has just answered a request without data. The same test leaves at most 4.4 MB.
