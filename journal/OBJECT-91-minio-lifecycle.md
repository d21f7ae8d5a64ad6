# OBJECT-91: minio-go could not read lifecycle rules

**Found by** an independent tester of the fixes to objects.

**Symptom.** `GetBucketLifecycle` got 501, so `mc ilm rule add` and `export` failed.

**Cause.** minio-go always sends `withUpdatedAt=true`, and a gateway refuses unknown parameters.

**Fix.** That operation accepts the parameter. The header that it asks for is optional, and is not sent.

**Test.** The scenario `minio-go` in test/s3clients.

**Cost.** None.
