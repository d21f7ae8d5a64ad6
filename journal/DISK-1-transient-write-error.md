# DISK-1: a brief write fault made every node give up its store

**Found by** an independent tester of receipts.

**Symptom.** The pool below three ext4 disks was full for 3 s. All nodes continued with empty stores, and `partition recover` advised a restore.

**Cause.** After a failed append, ext4 answers reads of its range with EIO. The log called every EIO corruption, and the agent retired the store at once.

**Fix.** A read error retires a store only after 10 s, and only if every partition has a majority without it; otherwise after an hour. The log ends at an unreadable range
if `FS_IOC_FIEMAP` says that the range never had blocks, so the store reopens without a remount. Key nodes use the same log. They now delete an old replica only after
the new one has caught up, and keep one of an earlier incarnation, which may be newer than the key archive.

**Test.** `TestLogReopensWithoutARemountAfterAFailedAppend`, `TestBriefReadErrorsDoNotRetireAStore`, `TestReplicaFromBeforeARecoveryIsKept`.

**Cost.** A bad sector in the active log delays the rebuild by 10 s or more. A key replica has one more empty file.

**Attempts.** With the delay alone, the nodes needed a remount, and in 1 of 5 runs stayed down after it too. The logs of that run were not kept; another mount namespace
may have held the filesystem. A direct read of the range fails like a buffered one. `filefrag` then showed the range as a delayed allocation.
