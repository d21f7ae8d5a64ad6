# RESTORE-12: `returned recover` dropped versioning if the tags had changed

**Found by** an independent tester of backups. Both `recover` and `discard` exited with 0, and the next PUT destroyed a version.

**Cause.** A bucket's settings are one encrypted value, and any later change counted as superseding all of them.

**Fix.** If both sides have changed the settings, their order is unknown: `recover` exits with 1, and `discard` refuses. A recovered value leaves a tombstone under its digest,
so a change that follows the recovery is not taken for a conflict.

**Test.** `TestReturnedCopyOfUnknownOrderIsKeptAndReported`.

**Not done.** The settings are not merged by field. That needs the user's key and the common ancestor of both values, and storage nodes have neither.

**Missed case,** from a tester of the fix: settings that changed only after `partition recover` counted as changed on both sides. A gateway now leaves the same tombstone for each
value that it replaces (`TestUncommittedEntriesOfASurvivorHideNoReturnedWrite`), which costs one index entry for each change of the settings.
