# DISK-28: `safe-to-stop` counted a replica that had just reported damage

- **Found by** a review of the code, and reproduced in the controller's model of volumes, not with processes.
- **Symptom:** two replicas reported the same chunk as damaged, and the node with the only intact copy was safe to stop.
- **Cause:** a replica stayed current for 6 s after it had last matched the others, whatever it reported meanwhile.
- **Fix:** a report of more damaged chunks ends that at once. The replica is current again when it matches the others, or has copied from them.
- **Test:** `TestReplicaIsNotCurrentAfterItReportsADamagedChunk`.
- **Cost:** none.
- **Rejected:** never counting a replica with damage. One chunk without any intact copy would then forbid every restart of its three nodes.
