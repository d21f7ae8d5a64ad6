# ERASE-22: an abort without an upload ID deleted the object

**Found by** an independent tester of S3 clients.

**Symptom.** With the JavaScript SDK v3, an undefined `UploadId` deleted the existing object, and an undefined `CopySource` emptied it.

**Cause.** The SDK omits the value, and the router ignored `x-id`, which names the intended operation.

**Fix.** That of [ERASE-9](ERASE-9-empty-key.md). An empty `uploadId` also gets 400, as an empty copy source did.

**Test.** `testMisaddressedOperationIsRefused` in test/gateway.

**Cost.** None.
