# DISK-10: a leader with free space filled both followers

- **Found by** an independent tester of the record store, with disks of 2 GiB, 700 MiB and 700 MiB. Reads and deletions stopped.
- **Cause:** a leader checked only its own disk, and followers append whatever they receive.
- **Fix:** a leader refuses new values whose commit needs a follower that reports an unusable disk, also when the other follower has failed. Deletions continue.
- **Remaining:** one follower can still fill up while the other two have space. It then closes its store, and its replicas are rebuilt elsewhere.
- **Test:** `TestLeaderWithSpaceFillsNoFollowerThatItNeeds` in internal/storage/partition.
- **Cost:** followers report below 320 MiB, so writes can stop 64 MiB earlier than before.
