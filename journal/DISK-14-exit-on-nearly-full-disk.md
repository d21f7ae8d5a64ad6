# DISK-14: a node with 500 KiB free exited at every start

- **Found by** an independent tester of the record store: 59 exits in a minute, and the released store was never deleted.
- **Cause:** the reserve of the index's new manifest did not fit, and Pebble ends the process if it cannot create a manifest.
- **Fix:** the engine checks that space before it opens Pebble, and returns `ENOSPC`. A reserve that fails when a running index rotates its manifest now closes the store instead of failing the creation.
- **Test:** `TestFullDiskClosesTheIndexInsteadOfEndingTheProcess` in internal/storage/engine.
- **Cost:** one temporary file at each start.
