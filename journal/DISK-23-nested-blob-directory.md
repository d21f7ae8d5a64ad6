# DISK-23: a replaced disk was not used if its directory was nested

**Found by** an independent tester of blob storage.

**Symptom.** With `--blob-dir MOUNT/shredstore/blobs`, a new disk stayed out of service until a restart.

**Cause.** Once a directory had been opened, the node waited for its parent to return.

**Fix.** It creates the parents if another filesystem has been mounted at the same mount point.

**Test.** `TestNewDiskGetsTheParentsOfItsDirectory`.

**Cost.** None.
