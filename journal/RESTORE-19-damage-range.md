# RESTORE-19: the backup after a damage report still needed the damaged file

- **Found by** an independent tester of backups. After a restore of one user had found the damage, the next backup could not restore 13 of 60 users.
- **Cause:** the report had the range that was being read, and only the task of that range replaced the file.
- **Fix:** the report has the range of the whole file.
- **Test:** `TestDamageFoundForOneUserIsReplacedForAll` in internal/backup/layers.
- **Cost:** none.
