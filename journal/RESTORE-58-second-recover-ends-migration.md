# RESTORE-58: a second `returned recover` ended the migration of an unwritten user

- **Found by** an independent tester of the fix of RESTORE-52, which had caused it. A replica that had missed a second run of `migrate` was recovered first, and the others later. `migrate --sync` then got 409 for good, although no client had written.
- **Cause:** the first merge leaves a marker tombstone with the settings, and the second took that for a client's deletion.
- **Fix:** the search for a client's write ignores the marker of the returned settings.
- **Test:** `TestMarkerOfMergedSettingsIsNoWriteOfAClient`. The tester's script passes, also in the mode in which the app's write must end the migration.
- **Cost:** none.
- **Rejected:** making the commit of the settings internal, which would also exempt it from the leader's checks of a changed config.
