# RESTORE-73 and K33: a damaged delta stayed in use

**Found by** an independent tester of restores. K33 was a known issue.

**Symptom.** One damaged bundle made all later restore points unrestorable while `status` showed a current recovery point. In an idle partition, even the next backup did not end that.

**Cause.** A leader extends its chain from memory, and nothing read the earlier files. An unchanged backup keeps the previous log index, so it dropped no delta.

**Fix.** A new base drops all empty deltas. Each node reads the files of its chains in the background, and a job's findings reach it too. A damaged chain is closed, claims no recovery point, and gets a rebase (see [the new mechanism](restore-point-completeness.md)).

An independent tester of this fix found that the check skipped the blobs of a rebase, and ignored the damage of a renamed one. Both are now repaired.

**Test.** `TestCheckRepairsTheBlobsThatARebaseOrARenameNames`, `TestUnchangedBackupReplacesEarlierDeltas` and `TestDamagedFilesOfRestorePointsAreReplacedWithinAMinute`.

**Cost.** Up to four reads a second on each node. Small chains are checked every 30 s. By calculation, a node with 28 full chains takes about 90 minutes for all. Each check reads 32 random blob files, and only the size of those above 1 MiB.
