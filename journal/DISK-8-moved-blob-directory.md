# DISK-8: a node kept writing to a blob directory that had been moved

**Found by** an independent tester of blob storage.

**Symptom.** After `cp -a` of the default directory and a start with `--blob-dir`, the old directory served in 13 of 16 starts. Deleting it lost acknowledged photos.

**Cause.** Both directories held the same disk ID, and the first to open won.

**Fix.** The node reads all identities before it opens any disk. It ignores a default directory whose disk is in a named one, and refuses to start if the named copy is older, or if two named directories hold one disk.

**Test.** `TestMovedDefaultDirectoryIsNoLongerUsed`, `TestCopiesOfADiskAreNotChosenByARace`.

**Cost.** A disk that hangs delays the start by 3 s.
