# ERASE-25: a late DeleteBucket undid a cancellation

- **Found by** the developer of ERASE-1 in the code, and shown by an independent tester of admin requests. A DeleteBucket timed out at a paused gateway and succeeded at
  another. The erasure was cancelled, the gateway resumed, and the erasure was scheduled again.
- **Cause:** a cancellation refuses only the closure numbers up to its own, and the late attempt took a new one.
- **Fix:** the submission carries the identity of an admin request without an idempotency key, so the key service refuses it after one with a later signature. The gateway
  then aborts the closure, and the next write reopens the bucket. A DeleteBucket that lay in the socket for over 2 s is refused too.
- **Tests:** `TestLateDeleteBucketUndoesNoCancellation`, `TestResumedGatewayRefusesADeleteBucketThatWaited`.
- **Remains:** only the socket check applies below cluster version 4, to a presigned URL, to attempts signed in the same second, and when no later attempt of
  the same access key reached the key service.
- **Cost:** two outcome records for 3 hours. Two callers that share a key, delete the same bucket and have different clocks can get 503.
