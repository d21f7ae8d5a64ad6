# OBJECT-63: `migrate` counted an object as copied after a failed completion

**Found by** an independent tester of connectors.

**Symptom.** Two storage nodes paused during the completion of a large upload. The gateway answered 200 and then an `Error` document. `migrate` exited with 0, and the object got 404.

**Cause.** `call` accepted any 2xx, and the completion's body was not decoded.

**Fix.** `call` turns an `Error` document in any 2xx, of the source too, into the error of its code. An unknown code is retried. A completion also needs a result document with the ETag of the parts that were sent.

**Test.** `TestOnlyAResultWithTheExpectedETagCompletesAnUpload`. The mock of `TestPlainCopySplitsLargeObjects` now answers a completion as S3 does.

**Cost.** None.
