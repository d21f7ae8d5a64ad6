// Package blob keeps the replicas of volumes on a storage node's disks, serves their chunks,
// and repairs, scrubs and frees them. Each disk fails, hangs or fills alone. See docs/design/storage.md.
//
// # Disks
//
// Give one --blob-dir for each disk. Without any, blobs go to blobs in the data directory, and a node keeps using that
// directory until it is deleted, or a --blob-dir holds a copy of it. With --blobs-only a node holds no partition, and
// its data directory holds only its credentials. A node that has held partitions cannot become one. With
// --records-only a node has no blob disk, so photos cannot fill the disk of its partitions. It refuses to start while
// its data directory holds blobs. A cluster needs three nodes with blob disks, and three that can hold partitions.
// "shredstore dev --disks N" gives each storage node N directories.
//
// The filesystem must be able to punch holes, as ext4, XFS, Btrfs, ZFS and tmpfs are. On another, a deleted chunk's
// space returns only when its volume is moved or emptied. Btrfs frees only whole extents, so there each chunk gets a
// write of its own. status shows a node's live chunks as BLOBS, and all the space that their filesystems use as BLOB
// FS USED. With --json, each disk has them as used_bytes and filesystem_used_bytes.
//
// docs/operations/membership.md has the procedures for disks. A node refuses to start if two --blob-dir hold the same
// disk, or if the default directory is newer than its copy.
//
// Each disk overwrites its identity file, syncs it and reads it back every second while it is in use, and otherwise
// every 4 s. The file holds a sequence that grows after each change and that the controller records. It also lists the
// synced part of each chunks file that no index covers, and names a new file before its first chunk is acknowledged. A
// start thus tells a missing file from an unused volume, and damage from a torn write. status names each disk that has
// a problem or is full.
//
// The node treats a disk as follows:
//
//   - The disk fails a write, or hangs for 3 s. It is down until such a write succeeds, and the node's other disks
//     and its partitions carry on. No upload waits for it. Its volumes are copied elsewhere after the repair delay.
//   - The disk fails to read a sector. The chunk there counts as damaged and is copied again. The node retries the
//     sector for an hour in which the disk otherwise works. Until then it does not hand the replica off, and calls no
//     chunk absent that the sector may hide.
//   - The disk is behind its recorded sequence. It continues under a new ID. Its old replicas count for nothing, but
//     repair reuses them and copies only what they lack.
//   - The disk is empty. It is a new disk. If the old one returns, so do its replicas that have not been replaced.
//   - The disk is not mounted where it was before. Nothing is written to the mount point until a disk is mounted
//     there. The node remembers its mount points in blob-mounts.json in its data directory, and so does the
//     controller.
//   - The disk is mounted over a directory with chunks, and is no current copy of it. It stays out of service, unless it
//     also covers the data directory.
//   - The disk has a volume file that vanished, returned or was replaced. The node reopens the disk within 8 s, or
//     before it would change that file. A replica whose file has vanished takes no uploads until it is repaired.
//     Nor does one whose file is truncated, and its volume is sealed.
//   - The disk belongs to another cluster, or to another node that was not removed. It stays out of service, and its
//     volumes are not touched.
//   - The disk is full. It refuses chunks, and still serves reads and deletions. Chunks leave 2% of a filesystem
//     free, up to 4 GiB, and at least 576 MiB if the data directory shares it.
//
// A rollback of the last second or two can escape the controller, and counts as one of the failures that a majority
// tolerates.
//
// # Writes, reads and deletions
//
//   - A write goes to all three replicas and is acknowledged once two have synced it. A replica appends the waiting
//     chunks of a volume with one direct write and one sync. A replica that missed a chunk copies it from the others
//     within about 4 s. If a write fails, the gateway tries for 10 s to find a volume whose majority answers, and
//     only then sends the chunk again. Full disks give a 503 SlowDown that names them after 1 s, or 5 s if no volume
//     is open.
//   - A read goes to the replica with the lowest expected latency, and to the next one if it fails or takes four
//     times as long as usual (30 ms at least, and within a budget). The replica verifies that the chunk is the named
//     user's, and a checksum for each 64 KiB that it returns.
//   - A deletion names an upload. Only the upload's partition decides on one, and it is acknowledged once two
//     replicas have synced it. They then refuse the upload's chunks, and punch holes where those lay. If a disk has
//     no room for the deletion's record, the holes come first. Nothing is ever compacted.
//
// The tests fail each file operation in turn, and cut the power afterwards.
package blob
