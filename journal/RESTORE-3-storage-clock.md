# RESTORE-3: one storage node's clock changed what a restore did

- **Found by** an independent tester of expiry. With a clock 5 days ahead, a default restore replaced live objects; with one behind, restored versions expired early.
- **Cause:** the import took its time from the storage node's wall clock.
- **Fix:** it takes the cluster time, and fails with a transient error while that is unknown. It deletes an expired record only if both clocks have passed the expiry, as the background expiry does.
- **Test:** `TestRestoreOnStorageClocksAheadKeepsALiveObject` in test/promises.
- **Cost:** none measured.

The first fix read a cluster time that could be a minute old, which the model test caught after a step of the clocks. An import now refreshes it first.
