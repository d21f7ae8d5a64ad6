# KEY-45: a copy on a new file system passed for the repository

**Found by** an independent tester of platforms.

**Symptom.** A receipt was issued on a `cp -a` copy, and the real repository no longer opened.

**Cause.** The inode number alone identified the original, and new ext4 and XFS file systems assign the same numbers.

**Fix.** The inode number counts only if the directory's birth time is not after the recorded change time. So no new field is needed, and identities of earlier releases are covered.

**Test.** `TestLaterDirectoryWithTheSameInodeIsACopy`.

**Cost.** One `statx` for each check. On a file system without birth times, such as NFSv3, a `chmod` or `chown` of the repository now needs `confirm-archive`.
