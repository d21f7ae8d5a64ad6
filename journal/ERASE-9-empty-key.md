# ERASE-9: DeleteObject with an empty key deleted the bucket

**Found by** an independent tester of the key service.

**Symptom.** `deleteObject({Key: ""})` of the JavaScript SDK v3 got 204 and scheduled the user's erasure.

**Cause.** The SDK sends `DELETE /BUCKET/?x-id=DeleteObject`. The router ignored `x-id`, and the rest is a valid DeleteBucket.

**Fix.** A request whose `x-id` is not the selected operation gets 400. That also stops an AbortMultipartUpload or UploadPart without an upload ID from deleting or replacing the object.

**Test.** `testMisaddressedOperationIsRefused` in test/gateway.

**Cost.** None.

Without `x-id`, `DELETE /BUCKET/` is byte for byte a DeleteBucket, so it cannot be refused.
