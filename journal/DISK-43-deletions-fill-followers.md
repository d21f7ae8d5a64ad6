# DISK-43: deletions that store data filled the followers

- **Found by** an independent tester of the guards. Batches of deletions with tokens, or delete markers, took two followers to 0 bytes, and every partition failed. It is the rest of DISK-10.
- **Cause:** a leader with space ignored its followers' disks for a deletion, and they could not report that their reserve was running out.
- **Fix:** from cluster version 6 on, a node with under three quarters of its reserve reports `DiskExhausted`. A leader refuses a deletion with a put whose commit needs such a follower. Deletions that store nothing still pass.
- **Test:** `TestDeleteMarkersFillNoFollowerThatTheLeaderNeeds` in internal/storage/partition, and the tester's script in both variants.
- **Cost:** on full followers, delete markers stop a quarter of the reserve earlier than on a full leader.
