# KEY-30: a segment that failed its read-back counted as archived

- **Found by** an independent tester of repositories. The repository truncated one segment. The leader logged that, issued a receipt and reported `recoverable: yes`, and the recovery failed.
- **Cause:** the error only opened a new writer, which took the archive's end from the names in a listing.
- **Fix:** a new writer reads the manifest and each segment after the last sequence that is known to be archived. Damage that it or the scrub finds, or a failed overwrite of the current base, leaves a file `damaged` in the archive, and no leader relies on the archive until a new base has removed it.
- **Test:** `TestSegmentThatFailedItsReadBackIsNotReliedOn`.
- **Cost:** a few reads after each election. After a damaged write, erasure requests and receipts wait for a whole base.

An independent tester of the key archive found a regression: **if the repository refused deletions, one damaged file stopped receipts.** `damaged` stayed, so each new writer wrote another base (429 PUTs in 34 s). A writer that cannot delete the file now overwrites it with a note of the repair, which costs each later writer one read. Comparing sequences would miss a base that is rewritten at an unchanged sequence. Test: `TestRepairedArchiveIsReliedOnIfDeletionsFail`.
