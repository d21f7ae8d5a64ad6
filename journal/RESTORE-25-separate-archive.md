# RESTORE-25: the recovery of a lost repository failed beside a separate key archive

- **Found by** an independent tester of backups. After `confirm-archive`, `backup create` still said that the repository lacked its marker.
- **Cause:** `confirm-archive` marked only the archive's location.
- **Fix:** it also marks the backup directory that `init` was given, if the host has it, and its question names that directory.
- **Test:** `TestConfirmArchiveAcceptsALostBackupRepositoryBesideASeparateArchive` in test/keyservice.
- **Cost:** none. A repository that was moved with `policy --backup-repository` is accepted by repeating that command.
