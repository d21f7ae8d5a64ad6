# DISK-42: a volume whose files were missing took chunks that their return destroyed

**Found by** an independent tester of lost and returning copies.

**Symptom.** All storage nodes crashed just after their volumes' first chunks, and restarted without those files. `status` was healthy and the volumes took uploads. When the files returned, all 6 later photos were lost.

**Cause.** Only the controller knew that a volume had held chunks, and it learned that from heartbeats, after the acknowledgment.

**Fix.** Before a replica acknowledges a chunk of a volume for which the map has no such record, its disk lists the file in its identity file. A listed file that is absent takes no uploads, and the heartbeat
reports it. The controller treats the report like its own record: it repairs the replica, or seals the volume and counts it as lost.

**Rejected.** A commit by the controller before the first acknowledgment would stop uploads while the controller is away. Without the report, the volumes would stay open and refuse every upload.

**Test.** `TestFileThatVanishesBeforeItsFirstReportTakesNoChunks`, `TestVolumeWhoseDisksReportLostFilesIsReplaced`.

**Cost.** One more write and sync of the identity file on each member, for the first chunk of a volume; its time was not measured. The list lies in unused bytes of each slot, and the report in an unused bit,
so earlier releases ignore both.

**Truncated files.** An independent tester of the fix restarted all nodes with the first half of each chunks file, as an interrupted copy leaves them. The volumes took uploads, and the complete files destroyed
8 of 8. Only an absent file counted as lost. A replica whose file ends before a record that its index or the identity file lists now refuses uploads and reports that in the same bit. The controller seals the
volume, and does not reopen it while the report lasts. `TestTruncatedFileTakesNoChunks` and `TestVolumeWithATruncatedFileIsSealed` cover it.
Unindexed chunks that are cut off whole on every replica have no known IDs, so they reach the verdict only through `damage list` or the scrub of their records. Counting the truncation itself as damage was rejected,
because no restore or deletion would end that report.
