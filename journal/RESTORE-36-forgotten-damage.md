# RESTORE-36: `key-service recover` forgot the damaged backup files

**Found by** an independent tester of the repository, as a lead. After `backup verify` had named a blob file with a flipped bit and the key service was recovered, the next backup succeeded and still depended on that file.

**Cause.** The list of damaged files was only in the controller's state, which a recovery rebuilds. A backup finds only missing files and wrong sizes by itself.

**Fix.** From cluster version 4 the list is part of the controller state that the key service archives, beside the policy and the removed nodes.

**Test.** `TestBackupAfterKeyServiceRecoveryReplacesAKnownDamagedFile`.

**Cost.** One entry in the key log for each change of the list, which has at most 1,001 elements. A job does not wait for the archive, so a recovery loses a change that is within the archive's lag.
