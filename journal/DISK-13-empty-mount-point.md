# DISK-13: an empty mount point took uploads

**Found by** an independent tester of the known storage issues.

**Symptom.** Blob nodes with new data directories started before their disks were mounted below `/srv`. The photos that they acknowledged were hidden by the mounts.

**Cause.** Only the data directory recorded mount points. The controller guarded only the root filesystem.

**Fix.** A disk registers its mount point. The controller refuses a new disk in the same directory whose mount point is an ancestor of the old one's.

**Test.** `TestEmptyMountPointDoesNotReplaceItsDisk`.

**Cost.** One more field in the record of a disk, from cluster version 4 on.

**A missed trigger.** A blob directory inside the data directory of a node with partitions registered no mount point, because it may move with that directory. A copy of the tester's script, with disks
mounted at `blobs` in the data directories, lost an acknowledged photo on release 0.6.0. Every disk now registers its absolute mount point.
`TestDiskInsideTheDataDirectoryRegistersItsMountPoint` and `TestEmptyMountPointInTheDataDirectoryDoesNotReplaceItsDisk` cover it.

**A failed attempt.** The first fix registered the mount point relative to the data directory, with `.` for any mount that holds it. An independent tester of that fix made the data directory itself a mount below
`/srv`. The disk and the empty mount point both registered `.`, and an acknowledged photo was lost. A data directory that moves with its blobs needs no relative name, because a known disk is never refused and updates
its mount point. Absolute names miss one case that relative ones caught: the data directory moves to another filesystem, and a disk inside it is not mounted at the first start there.

The absolute names at first failed `TestWrongMountsLoseNothingAndCauseNoFalseStatement`. After an old copy had been mounted over the data directory, the original continued under a new ID and was refused as an empty
mount point. A disk whose sequence shows that it has been used therefore registers without its mount point first.

**Two regressions and a missed trigger.** An independent tester of the late changes found three faults.

- The exception for used disks also admitted a formerly used directory below a missing mount, and the mount later hid an acknowledged photo. It now covers only a directory inside the data directory of a node with partitions.
- After a disk failure, a new data directory on the parent filesystem was refused as not mounted, because both have the directory name `blobs`. A disk now sends its resolved path, and the recorded mount point counts only if it contains that path.
- If the directory had been copied to the new disk, the outdated original marked that disk as rolled back, which the mount check skips. Release 0.6.0 does the same. The original is now refused, and the disk's record stays unchanged.

The leader decides all three before it proposes a registration, so replicated commands and their results are unchanged. `TestRegistrationAboveTheRecordedMountPoint` and `TestUsedDiskAcceptsTheRefusalOfItsMountPoint` cover them.
A used blob directory inside the data directory of a node with partitions still takes uploads while the mount over that data directory is missing. The controller cannot tell it from an original that a wrong mount had covered.
