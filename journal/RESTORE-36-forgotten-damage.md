# RESTORE-36: `key-service recover` forgot the damaged backup files

**Found by** an independent tester of the repository, as a lead. After `backup verify` had named a blob file with a flipped bit and the key service was recovered, the next backup succeeded and still depended on that file.

**Cause.** The list of damaged files was only in the controller's state, which a recovery rebuilds. A backup finds only missing files and wrong sizes by itself.

**Fix.** From cluster version 4 the list is part of the controller state that the key service archives, beside the policy and the removed nodes.

That list reached the archive a moment after the job had reported the file, so a recovery could still forget it. A job that has found damage now ends only once the archive has its files.

**Test.** `TestBackupAfterKeyServiceRecoveryReplacesAKnownDamagedFile`, `TestJobEndsOnlyOnceTheKeyArchiveHasItsDamage`.

**Cost.** One entry in the key log for each change of the list, which has at most 1,001 elements. If the archive is unavailable, the job ends up to 10 s later and without it, because the next backup must not wait for it to replace the files.
