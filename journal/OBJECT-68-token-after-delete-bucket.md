# OBJECT-68: DeleteBucket removed the tokens of batches

- **Found by** an independent tester with a history checker. After DeleteBucket and `erasure cancel`, the retry of a batch overwrote a newer write.
- **Cause:** a token is stored as part 0 of an upload, and `IsUploadRecord` took it for one, so the abort of all uploads deleted it.
- **Fix:** `IsUploadRecord` excludes tokens. Its two other callers meant "not a version", and ask that.
- **Test:** `TestTokenOutlastsTheDeletionOfItsBucket` in test/simulation, and the tester's script.
- **Cost:** none.
