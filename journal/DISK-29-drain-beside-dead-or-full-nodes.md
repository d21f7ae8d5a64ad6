# DISK-29: a drain counted dead and full nodes among those that remain

- **Found by** a review of the code, and reproduced in the controller's model of volumes, not with processes.
- **Symptom:** of four nodes, one could be drained while another was dead or full, which leaves the drain no destination. With two others down, it took the last writable majority from uploads.
- **Cause:** the guard of [DISK-17](DISK-17-drain-of-third-blob-node.md) counted every registered disk.
- **Fix:** it counts no disk that is full, or down for longer than the repair delay. It also refuses a drain that would stop uploads now.
- **Test:** `TestDrainCountsNeitherDeadNorFullNodes`.
- **Cost:** such a drain must wait for the repair of the other node, or for a new one. The dead or full node itself can still be drained.
