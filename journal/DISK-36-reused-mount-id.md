# DISK-36: a new disk with the old mount ID was not used

- **Found by** one failure of `TestNewDiskGetsTheParentsOfItsDirectory`. The node waited for the parent of its blob directory for good.
- **Cause,** from the log and the code: the fix of [DISK-23](DISK-23-nested-blob-directory.md) recognized a new filesystem by its mount ID. The kernel reuses that ID once the node has closed the old disk.
- **Fix:** the node also compares the filesystem's ID and the creation time of its root.
- **Test:** the same test, which now mounts the new disk only after the node has closed the old one. Only ext4 was run.
- **Cost:** two system calls each time a disk is opened.
