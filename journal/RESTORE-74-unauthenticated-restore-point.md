# RESTORE-74: an unauthenticated restore point was restored

**Found by** an independent tester of guards.

**Symptom.** A manifest of format 1 that was planted in `points/` verified as intact, was restored as `latest`, and could make a prune delete the real restore points.

**Cause.** Format 1 has no tag. Only the listing of backups refused it, and `findBackup` kept a manifest that the listing omitted.

**Fix.** `readPoint`, through which every restore point is read, refuses format 1. `findBackup` uses only the result of `readAllBackups` for that format.

**Test.** `TestUnauthenticatedRestorePointIsRefused`.

**Cost.** None. No release wrote a restore point in format 1.
