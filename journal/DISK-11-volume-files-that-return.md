# DISK-11: volume files that vanished and returned lost photos

**Found by** an independent tester of blob storage.

**Symptom.** A volume without files took uploads, which the returning files overwrote. Returned files stayed marked as damaged, and a drain deleted them. A file that replaced a repaired copy was read at the wrong offsets.

**Cause.** A replica knew its files only by name.

**Fix.** A replica records the inode and the largest possible size of its chunks file. Before each change, and every 4 s, it compares them and two record headers. On a mismatch it drops
its stored index and reopens the disk. It creates no file in place of one that it had loaded, takes no upload until repair has replaced that file, and ignores an index without a chunks file.
A deletions file is compared by its size. A handoff first reads the damaged chunks again.

**Test.** `TestFilesThatVanishFromRunningNodesTakeNoChunksAndReturn`, `TestVanishedChunksFileIsNotCreatedAgain`, `TestIndexOfAnotherChunksFileFreesNothing`, `TestReturnedDeletionsFileIsNotOverwritten`.

**Cost.** Two more `stat` calls and two header reads for each batch; their time was not measured. A replaced file is scanned in full. No format changes.
