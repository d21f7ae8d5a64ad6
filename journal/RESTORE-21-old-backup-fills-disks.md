# RESTORE-21: a restore of a 0.3.0 backup filled the blob disks

- **Found by** a review of the manual's caveats, and shown by an independent tester of storage. The disks went from 58% to full, and the restore never ended.
- **Cause:** such a backup has no chunk locations, so every blob was copied beside its surviving chunks. A full disk counted as overload, which was retried without limit.
- **Fix:** at its first blob without a location, a fill asks each volume for the chunks of its users, and adopts them by blob ID. A replica reads one header for each upload, and
  keeps them for the other partitions. Any copy of a blob fails once the disks have been full for a minute. In the tester's case the disks stay at 58%.
- **Tests:** `TestRestoreOfABackupWithoutLocationsAdoptsSurvivingChunks`, `TestCompleteReferenceSelectsAnUploadWithEveryChunk`, `TestBlobCopyFailsIfDisksStayFull`.
  The tester's script waited for cluster version 3, and was run with 4 accepted too.
- **Cost:** one new call, from cluster version 4, for each partition and volume replica. Users with blobs wait for that pass, whose duration on full disks was not measured.

The script that showed the bug waits for cluster version 3, which is now 4. An independent tester checked the adapted copy: it shows the fault on 0.4.0, and passes now.

**Script.** It upgrades 0.3.0 by a rolling restart, which 0.6.0 refuses. A copy that restarts all nodes at once, with the same checks, passes.
