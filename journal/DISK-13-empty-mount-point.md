# DISK-13: an empty mount point took uploads

**Found by** an independent tester of the known storage issues.

**Symptom.** Blob nodes with new data directories started before their disks were mounted below `/srv`. The photos that they acknowledged were hidden by the mounts.

**Cause.** Only the data directory recorded mount points. The controller guarded only the root filesystem.

**Fix.** A disk registers its mount point. The controller refuses a new disk in the same directory whose mount point is an ancestor of the old one's.

**Test.** `TestEmptyMountPointDoesNotReplaceItsDisk`.

**Cost.** One more field in the record of a disk, from cluster version 4 on.

**A missed trigger.** A blob directory inside the data directory of a node with partitions registered no mount point, because it may move with that directory. A copy of the tester's script, with disks
mounted at `blobs` in the data directories, lost an acknowledged photo on release 0.6.0. Such a disk now registers its mount point relative to the data directory, with `.` for the mount that holds the data
directory. The controller's comparison is unchanged. `TestMountPointInsideTheDataDirectoryIsReportedRelativeToIt` and `TestEmptyMountPointInTheDataDirectoryDoesNotReplaceItsDisk` cover it.
