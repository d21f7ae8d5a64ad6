# OBJECT-84: a revoked key went on copying and deleting

- **Found by** an independent tester of clients. A copy replaced the owner's later write 6 s after `access-key revoke` had returned, and DeleteObjects destroyed 2,500 versions after it.
- **Cause:** the key was checked again only after a body, and these requests take their time without one.
- **Fix:** a copy checks the key before each read of its source. Copies, part copies and completions check it before each commit, and DeleteObjects before each entry.
- **Test:** `TestRevocationEndsARunningCopyAndDeletions` in internal/gateway/s3api, and the tester's script in both modes. Its copy mode required that the copy still runs after the revocation, so an adapted copy also accepts one that has ended with `InvalidAccessKeyId`.
- **Cost:** one lookup in memory for each of those steps. A commit that was already sent can still apply.
- **Same mistake, by reading only:** a copy into another user checked its source's key last at its last read, so it could commit after the source's receipt. It now checks the source's user before each commit too, which costs one HeadBucket. `TestCopyIsNotCommittedAfterTheErasureOfItsSource` shows it with a fake backend.
