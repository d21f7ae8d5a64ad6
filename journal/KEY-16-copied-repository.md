# KEY-16: a copy of the repository passed for the original

- **Found by** an independent tester of the key service. A receipt was issued on a temporary clone, and the real repository no longer opened.
- **Cause:** a repository was identified by its content alone.
- **Fix:** the leader writes one file with a random name, and records in the state what a copy of it lacks: its inode number and change time or, in a bucket, its location and modification time. A repository that matches neither is updated but not relied on, until `confirm-archive`.
- **Test:** `TestCompleteCopyOfTheRepositoryIsReliedOnOnlyAfterConfirmation` in test/keyservice. The tester's script expects the erasure to be acknowledged on the copy, so a copy of it also accepts the 503.
- **Cost:** a field that needs cluster version 4, and one `stat` for each archive write. Moving a repository by copying it now needs `confirm-archive`. A block-level clone, or a copy behind the same S3 URL, has no property that differs.

A tester of the fix found that a copy made with `cp -al` passed, since hard links share both properties. They are now taken from a directory that holds only that file. Test: `TestFingerprintFollowsARenameButNoCopy`.

The script that showed the bug expects an acknowledged erasure on the copy, which is now refused. An independent tester adapted it, and added a case in which the erasure starts. It shows the fault on 0.4.0, and passes now.
