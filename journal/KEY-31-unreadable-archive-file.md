# KEY-31: an unreadable archive file was never replaced

- **Found by** an independent tester of repositories. After one flipped bit, MinIO answered each GET of the base with 503. `status` said `recoverable: yes`, and the drill hung.
- **Cause:** only a failed checksum counted as damage, but storage with its own checksums returns an error instead.
- **Fix:** a file counts as damaged if a read fails or takes 10 s, the repository then answers for another file, and a second read fails or takes 30 s. That holds for the scrub, a new writer and the check of the archive's end. The leader then writes a new base.
- **Test:** `TestUnreadableFileIsReplaced`.
- **Cost:** a repository that needs over 30 s to return one file causes a needless base. The scrub still has to reach the file first, and `status` says `recoverable: yes` until then.
