# RESTORE-78: the backup after a controller failover omitted a photo that restore points had

**Found by** an independent tester of restores.

**Symptom.** The photo had lost its volume. The backup and the later restore points stored it as lost.

**Cause.** A backup took the chains only from the archiver, which has none before its first round or while the continuous backup is off.

**Fix.** The backup then reads the newest restore point itself, and checks each blob file that it reuses from there.

**Test.** `TestBackupReusesTheBlobsOfRestorePointsAfterAFailover`.

**Cost.** One listing of the restore points in that case.
