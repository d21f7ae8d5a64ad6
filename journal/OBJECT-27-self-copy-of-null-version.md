# OBJECT-27: a copy of the null version onto its own key reverted a write

- **Found by** an independent tester of the gateway. A copy from `KEY?versionId=null` reverted 10 of 10 concurrent writes in an unversioned bucket.
- **Cause:** OBJECT-21 made only a copy without a version ID conditional, but a write replaces the null version too.
- **Fix:** a copy of the null version has the same condition while that version is current.
- **Test:** `testSelfCopyRevertsNoWrite`.
- **Remains:** by the code, a copy of a noncurrent null version can still revert a concurrent write while versioning is suspended.
- **Cost:** as for OBJECT-21.
