# ERASE-18: DeleteObjects got 404 after it had deleted objects

**Found by** an independent tester who checked recorded histories.

**Symptom.** A DeleteBucket succeeded once a running DeleteObjects had removed the last object. That request then got `NoSuchBucket`.

**Cause.** The first error that concerned the bucket became the answer, and cancelled the entries in flight.

**Fix.** After `NoSuchBucket` or a suspension, entries in flight finish and the others are not started. If any entry has succeeded, the answer is 200 with an error for each of the rest.

**Test.** `TestDeleteObjectsIsRefusedOnlyWithoutEffect` in internal/gateway/s3api. A first test raced the two requests on a cluster, but passed without the fix.

**Cost.** None.
