# OBJECT-47: a listing judged a version by the tags of its successor

- **Found by** an independent tester of request histories, without any fault. While a tag rule was being applied, a listing showed 19 of 20 expired objects that were deleted or overwritten during it.
  An earlier tester's checker had rejected such histories, but that tester had not ruled out the checker.
- **Cause:** a scan returns no tags, so the listing reads them afterwards. It did not check that this read returned the scanned revision, and a deleted record counted as untagged.
- **Fix:** such a scan no longer counts as a snapshot, so the index scans the changes again, which replaces the entry. The sweep's commits were already conditional on the scanned revision.
- **Test:** `testListingRacesDeletionsUnderNewTagRule` in test/gateway, which failed 4 of 4 runs before the fix, and the tester's script.
- **Cost:** one more scan of the changes, only in that race.
