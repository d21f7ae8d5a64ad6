# RESTORE-27: a restore fixed its start only after it had read the backup

**Found by** a tester of recovery, from reading the code. An independent tester of the repository then delayed the manifest by 10 s, and `restore --overwrite` undid a write and a deletion.

**Cause.** The job stored its [start indexes](RESTORE-1-concurrent-requests.md) after it had read the manifest and, with `--discard-minority`, verified the backup. It could undo what
clients did to intact partitions meanwhile.

**Fix.** `beginRestoreOfIntact` stores them first, for the partitions that the job will not re-create. The others get theirs afterwards.

**Test.** `TestRestoreSavesItsStartBeforeItReadsTheBackup`.

**Cost.** Without `--lost-only`, a restore of all users assesses the lost partitions once more.
