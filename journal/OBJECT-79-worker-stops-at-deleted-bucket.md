# OBJECT-79: one deleted bucket stopped the example's worker for all users

- **Found by:** an independent tester of the change feed.
- **Symptom:** every run of the thumbnail worker failed with 404, so its cursor never advanced.
- **Cause:** the worker skipped erased and suspended users, but a deleted bucket answers `NoSuchBucket` until its erasure starts. So does an account whose bucket was never created.
- **Fix:** it skips that code too, and the guide names the case.
- **Test:** `test_worker_skips_users_without_a_bucket` in test/s3clients/testdata/check_photoapp.py.
- **Cost:** none.
