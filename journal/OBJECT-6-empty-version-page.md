# OBJECT-6: a version listing ended early

**Found by** an independent tester who looked for crashes.

**Symptom.** For a user larger than the listing cache, a page was empty, truncated and without a marker, so paginators stopped. `usage` panicked on it.

**Cause.** The rest of the index's window was one record whose implicit marker had ended the previous page. It was dropped after the index had checked that the page was not empty.

**Fix.** `listVersionPage` continues after such a record.

**Test.** `TestVersionListingCrossesWindows` in test/gateway.

**Cost.** None.
