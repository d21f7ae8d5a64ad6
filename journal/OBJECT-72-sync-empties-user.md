# OBJECT-72: `migrate --sync` emptied a user whom the source lacks

**Found by** an independent tester of copies, as the rest of [ERASE-27](ERASE-27-sync-empties-batch.md).

**Symptom.** One of two listed users was removed from the source. `--sync --yes` deleted all of that user's objects, and exited with 0.

**Cause.** The guard needed every listed user to be absent. The source cannot tell a user who deleted everything from one who was removed after the switch.

**Fix.** `--sync` deletes nothing of a user without a file in the source, reports that user and exits with 1, with or without a list. `--allow-empty` is the operator's statement that those deletions are real. The earlier guards still hold with it.

**Test.** `TestSyncEmptiesAUserOnlyIfAllowed`. Tests that empty a user on purpose, or that check an earlier guard, now pass the flag.

**Cost.** An incompatible change: a script that relies on `--sync` to empty users needs the flag.
