# OBJECT-8: a directory marker let `migrate --sync` empty buckets

- **Found by** an independent tester of access and migration. With only the marker `users/ID/` left in the source, `--sync` without `--file` deleted all objects of a switched user.
- **Cause:** the marker counted as an object of the source, which turned off both guards against emptying a bucket.
- **Fix:** the user's own marker is ignored, and markers of subdirectories do not count for the guard. OBJECT-9 protects what clients wrote in any case.
- **Test:** `TestDirectoryMarkersDoNotLetSyncEmptyASwitchedUser` in test/migration.
- **Cost:** none.

A tester of the fix showed that markers also defeated the refusal of an empty source. `--sync` now needs one key that is not a marker.
