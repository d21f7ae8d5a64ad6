# OBJECT-21: a copy onto its own key reverted a concurrent write

**Found by** an independent tester of S3 clients.

**Symptom.** A metadata update that overlapped a PutObject brought the old content back, although both got 200.

**Cause.** The copy committed without a condition on the version that it had read.

**Fix.** It is conditional on that record's revision. Otherwise it gets 503, which SDKs repeat. The revision also catches a concurrent change of tags, which the ETag would not.

**Test.** `testSelfCopyRevertsNoWrite` in test/gateway.

**Cost.** One more read for such a copy in an unversioned bucket.
