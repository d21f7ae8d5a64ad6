# DISK-18: a replaced `--blobs-only` process kept running

**Found by** an independent tester of blob storage.

**Symptom.** Two processes with one name reset each other's heartbeat stream, and their volumes stayed under-replicated.

**Cause.** Only the heartbeat of a store identified its process.

**Fix.** A blob heartbeat carries the address of its process. The controller refuses one that differs from the admitted address, and the process exits.

**Test.** `TestReplacedBlobsOnlyProcessExits`.

**Cost.** One more field in the heartbeat.
