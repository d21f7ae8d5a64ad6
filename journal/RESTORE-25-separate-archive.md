# RESTORE-25: the recovery of a lost repository failed beside a separate key archive

- **Found by** an independent tester of backups. After `confirm-archive`, `backup create` still said that the repository lacked its marker.
- **Cause:** `confirm-archive` marked only the archive's location.
- **Fix:** it also marks the backup directory that `init` was given, if the host has it, and its question names that directory.
- **Test:** `TestConfirmArchiveAcceptsALostBackupRepositoryBesideASeparateArchive` in test/keyservice.
- **Cost:** none. A repository that was moved with `policy --backup-repository` is accepted by repeating that command.

**A regression of that fix**, found by an independent tester of the key service: moving the archive with `confirm-archive --yes` also marked the mount point of an unmounted backup repository, and the next backup went there. An empty repository and a mount point look alike, so the directory is now marked only with `--accept-backup-directory`. The documented recovery, and a copy of the original script, pass that flag. The test also checks that the directory stays empty without it.

The script that showed the bug needs `--accept-backup-directory` now. An independent tester checked the adapted copy: it shows the fault on 0.4.0, and passes now.
