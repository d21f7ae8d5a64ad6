# DISK-16: retired disks counted as down nodes and as zones

**Found by** an independent tester of blob storage.

**Symptom.** After three nodes had retired their disks, every repair waited an hour. If their zones had no other disk, all uploads got 503.

**Cause.** The layout counted every registered disk that was not replaced.

**Fix.** All counts of nodes, hosts and zones use `isStaying`, which omits a disk whose directory its node no longer reports. The record stays, with its watermark, since the disk may return.

**Test.** `TestRetiredDisksCountAsNeitherZonesNorDownNodes`.

**Cost.** None.
