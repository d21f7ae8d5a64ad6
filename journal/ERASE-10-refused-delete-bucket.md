# ERASE-10: a refused DeleteBucket aborted the open uploads

**Found by** independent testers of the key service, of S3 clients and of recorded histories.

**Symptom.** After a DeleteBucket that got 429, or 409 because it raced a PUT, CompleteMultipartUpload got `NoSuchUpload`.

**Cause.** The commit that closes the bucket required it to have no record, so the uploads were aborted first.

**Fix.** If only uploads remain, the gateway closes the bucket without that condition, and scans it again now that storage refuses writes. It reopens the bucket if it finds a version. Uploads are aborted once the key service has accepted the erasure, by commits that fail if the bucket has been reopened.

**Test.** `testRefusedDeleteBucketKeepsUploads` and `testDeleteBucketOverQuota` in test/gateway.

**Cost.** One more scan per DeleteBucket, and three if it has uploads. In the race, another write can get 503 until the bucket is reopened. If the gateway dies before the last step, `erasure cancel` brings the uploads back.

A storage condition that ignores upload records was the alternative. It would not have worked during an upgrade, and would scan any number of parts in `Apply`.
