# OBJECT-27: a copy of the null version onto its own key reverted a write

- **Found by** an independent tester of the gateway. A copy from `KEY?versionId=null` reverted 10 of 10 concurrent writes in an unversioned bucket.
- **Cause:** OBJECT-21 made only a copy without a version ID conditional, but a write replaces the null version too.
- **Fix:** a copy of the null version has the same condition while that version is current.
- **Test:** `testSelfCopyRevertsNoWrite`.
- **Second fix:** while versioning is suspended, a write also deletes a noncurrent null version, and a copy of that version reverted it. Such a copy now reads the version
  again, and commits on the condition of its revision. The two reads are compared by ETag, time, headers and tags, because the copy itself can change the revision.
- **Cost:** as for OBJECT-21.
