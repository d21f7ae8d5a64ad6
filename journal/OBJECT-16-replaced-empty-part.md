# OBJECT-16: a completion used an empty part that had been replaced

**Found by** an independent tester of S3 clients, and one who checked recorded histories.

**Symptom.** A racing UploadPart and CompleteMultipartUpload both got 200, and the acknowledged part was dropped.

**Cause.** The completion relied on storage refusing the blob of a replaced part. An empty part has none.

**Fix.** The commit is conditional on the revision of each selected part that has no blob.

**Test.** `testCompletionRacesReplacedEmptyPart` in test/gateway.

**Cost.** None.
