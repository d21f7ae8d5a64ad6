# RESTORE-101: with a long period of restore points, `latest` chose a partial backup

**Found by** an independent tester of the operator's tools, before the release.

**Symptom.** With `--continuous-backup 10m`, a partition was lost and a partial backup followed. `restore latest` took that backup, so the partition's users returned to the previous night, although a restore point had all their writes.

**Cause.** A restore point was preferred only if a round had run within a minute before the backup, whatever the period was. Only a complete backup started a round.

**Fix.** That limit now adds the period, and every finished backup starts a round.

**Test.** `TestLatestPrefersTheSourceWithTheLaterRecoveryPoint`.

**Cost.** One more round after a partial or failed backup.
