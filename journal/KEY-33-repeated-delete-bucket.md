# KEY-33: a repeated DeleteBucket got 404 before the key archive had the request

- **Found by** an independent tester of the repository.
- **Symptom:** during an outage of the archive, a DeleteBucket got 503, and its repetition `NoSuchBucket`. A client stops there, although a recovery would lose the request.
- **Cause:** the gateway answered from the closed bucket, without the wait of [KEY-6](KEY-6-unarchived-erasure.md).
- **Fix:** a DeleteBucket of a closed bucket waits for the archive, and gets 503 after 10 s.
- **Test:** `TestRepeatedDeleteBucketIsRefusedUntilTheRequestIsArchived`.
- **Cost:** up to two more calls to the key service for a DeleteBucket of an absent bucket. During an outage, a bucket whose deletion was archived earlier gets 503 too.
- **Not changed:** other requests get `NoSuchBucket` as soon as the deletion is in force.
