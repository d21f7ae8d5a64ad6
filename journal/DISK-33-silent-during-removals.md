# DISK-33: a returning node lost its other replicas while it deleted the first ones

- **Found by** a developer, in the run of DISK-32.
- **Symptom:** a node returned after the controller had moved half of its replicas. It stayed dead for the controller for another 28 s, lost the other half too, and then had to receive them all again.
- **Cause:** the agent deleted every unassigned replica, at several syncs each, before it started any replica or sent a heartbeat.
- **Fix:** a pass ends its deletions after 1 s and remembers the released replicas for the next passes. They are not reported as kept copies, so a drained node stays removable.
- **Test:** `TestSlowRemovalsAreSpreadOverPasses` in internal/storage/agent.
- **Cost:** deletions pause for up to 1 s between passes.
