# RESTORE-75: a partial backup split a batch

**Found by** an independent tester of restores.

**Symptom.** A batch published a photo and deleted the old one. The backup during a blob outage had the deletion but not the new photo, so both got 404 after a restore.

**Cause.** A backup kept the previous copy of each unavailable object, and wrote the other changes of its user.

**Fix.** A backup holds back the changes of a user until all of that user's blobs are copied, and keeps the previous copy of the whole user if one is unavailable. If there is no complete previous copy, as in the second partial backup in a row, or the changes exceed 16 MiB, it writes them and stores the unavailable records as lost. Those get 503 after a restore. Deltas follow the same two steps.

**Test.** `TestUnavailableObjectKeepsThePreviousCopyOfItsUser` replaces a test that required the mixture.

**Cost.** The first partial backup lacks the other new writes of such a user. Later ones lack the previous content of an unavailable object, which the last complete backup has.

**Not taken.** Keeping the previous copy for as long as the outage lasts would leave a user unprotected for good by one volume that never returns. Excluding the user through the ranges of the segments needs no buffer, but would keep old layers and bundles alive.
