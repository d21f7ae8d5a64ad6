# RESTORE-95: no restore repaired a version that a hold keeps

**Found by** an independent tester of the release's last fixes.

**Symptom.** A held user's overwritten note was damaged on every replica. A restore from a backup that had it exited with 0, and `hold export` still could not save the note.

**Cause.** The repair phase treated every retained record as intact, and checked only its chunks. No commit could replace one.

**Fix.** A commit of a repair has a flag, from cluster version 6. With it, a put of a retained record replaces only the payload of an existing one. So it needs no condition: it keeps the blobs that a relocation has changed meanwhile, and does not undo a release. The checksums in the retained key identify the payload, which the backup has under that key or the original one. A version that the backup lacks counts as unrepaired, and the restore exits with 1.

**Wrong guess.** We expected the repair of a held user's current record to leave no damage. The hold retained the damaged record that the repair replaced, so a second restore exited with 1 although the object was readable. A commit with the flag retains nothing, and gateways may not send one.

**Test.** `TestRestoreRepairsTheDamagedRecordsOfAHeldUser`, `TestGatewayCannotEndOrBypassAHold`.

**Cost.** A flag in the log's format. Each damaged retained record that the backup has under its original key costs another read of its user's records.
