# RESTORE-83: a second restore dropped the last write

**Found by** the project's own records, and an independent tester reproduced it.

**Symptom.** After all old disks had returned at once, a second restore exited with 0, and a write from just before the stop got 404.

**Cause.** The guard made an exception if no heartbeat had reported a write since the last backup. No heartbeat follows the last write.

**Fix.** The exception is deleted. Such a restore always needs `--discard-minority`, as the runbook says.

**Test.** `TestDisksThatReturnTogetherAfterABackup` no longer waits for a heartbeat, and expects the refusal in both cases.

**Cost.** The procedure of release 0.5.0, a second restore right after a backup, needs the flag too. The script of RESTORE-16 follows that procedure, so a copy with the flag replaced it.

**Not taken.** A last heartbeat at a clean stop proves nothing after a crash, and the controller would have to know that the store has not run since. Old directories without any object still look like empty disks, so the guard does not apply to them.
