# STATUS-8: `safe-to-stop` counted a drained node as upload space

- **Found by** an independent tester of membership. Of four nodes, one was drained and one had a full blob disk. A third was called safe to stop, and every large upload then got 503.
- **Cause:** the assessment had its own test for a usable disk, which ignored drains.
- **Fix:** it uses the planner's `isWritable`.
- **Test:** `TestDrainingNodeCountsAsNoUploadSpace` in internal/controller/volumes.
- **Cost:** none.
