# RESTORE-76: `latest` preferred a partial backup to a restore point with newer data

**Found by** an independent tester of restores.

**Symptom.** A backup between the loss of a partition and its restore was selected as `latest`. Its copy of that partition was the previous backup's, so 11 of 16 users lacked a write that a restore point had.

**Cause.** The selection compared only IDs.

**Fix.** A backup replaces the newest restore point only if its [completeness](restore-point-completeness.md) is no older. That also holds for a selection by time. Prunes use the same definition for a complete backup.

An independent tester of this fix showed that, with the continuous backup off, an old restore point then beat a backup that lacked one photo, and all other users silently lost their later writes. A restore point now wins only while the continuous backup is on, and a round has confirmed it since a minute before the backup. Otherwise the partial backup is selected, with its warning.

**Test.** `TestLatestPrefersTheSourceWithTheLaterRecoveryPoint` and `TestLatestPrefersAPartialBackupToAnOutdatedRestorePoint`.

**Cost.** None.
