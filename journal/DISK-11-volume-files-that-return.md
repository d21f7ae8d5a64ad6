# DISK-11: volume files that vanished and returned lost photos

**Found by** an independent tester of blob storage.

**Symptom.** A volume without files took uploads, which the returning files overwrote. Returned files stayed marked as damaged, and a drain deleted them. A file that replaced a repaired copy was read at the wrong offsets.

**Cause.** A replica knew its files only by name.

**Fix.** A replica records the inode and the largest possible size of its chunks file. Before each change, and every 4 s, it compares them and two record headers. On a mismatch it drops
its stored index and reopens the disk. It creates no file in place of one that it had loaded, takes no upload until repair has replaced that file, and ignores an index without a chunks file.
A deletions file is compared by its size. A handoff first reads the damaged chunks again.

**A missed trigger.** Files that were missing at a start were unknown to the node, so the volume took uploads until the controller had sealed it. `TestOpenVolumeWithoutFilesTakesNoChunks` failed in 3 of 4 runs
once it no longer waited for that seal. The volume map now says which open volumes have held chunks, and a member without a file refuses uploads to them. The controller learns of a volume's first
chunk from the next heartbeats; files that vanish from most members during a restart within that time were not recognized until [DISK-42](DISK-42-files-missing-before-the-first-report.md). A first version exempted every member with a deletions file, which an independent tester
used to lose photos; the exemption now needs a synchronization.

**Test.** `TestFilesThatVanishFromRunningNodesTakeNoChunksAndReturn`, `TestVanishedChunksFileIsNotCreatedAgain`, `TestIndexOfAnotherChunksFileFreesNothing`, `TestReturnedDeletionsFileIsNotOverwritten`.

**Cost.** Two more `stat` calls and two header reads for each batch; their time was not measured. A replaced file is scanned in full. No format changes.
