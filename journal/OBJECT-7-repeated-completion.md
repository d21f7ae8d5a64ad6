# OBJECT-7: the retry of a successful completion was refused

**Found by** an independent tester of S3 clients.

**Symptom.** A retry with `If-None-Match: *` got 412 against its own object. In a versioned bucket, a retry got `NoSuchUpload` once a newer version existed.

**Cause.** The gateway looked for the completed version only after `NoSuchUpload`, and only in the current record.

**Fix.** It also looks after a failed condition, and in all versions of the key.

**Test.** `testCompletionRetryAfterNewerVersion` and `testOverlappingConditionalCompletions` in test/gateway.

**Cost.** A refused completion scans the summaries of its key.

Once the version itself has been deleted or overwritten, nothing records the upload, and a retry gets `NoSuchUpload`.
