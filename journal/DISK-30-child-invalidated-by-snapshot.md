# DISK-30: a snapshot offer invalidated the child of a split on both followers

- **Found by** a developer, in the logs of `TestSplitsDuringFaults` with syncs delayed by 150 ms. In one run of 77 splits, the restart of a child interrupted 64 offers.
- **Symptom:** the followers got a full snapshot of a child that they had just created themselves. Until one had arrived, only the leader could lead the child. In a package test that lost the leader then, the child stayed unavailable, although both followers had its data on disk.
- **Cause:** the controller has a late follower start the child empty, and the split later restarts it with its data. An offer was refused only while the parent held the range. One that waited for the parent's lock during the split was accepted before the restart, which durably marked the replica as restoring. Such a replica does not start from its origin.
- **Fix:** a replica that was started empty refuses snapshots once the split has given it an origin.
- **Test:** `TestChildRefusesSnapshotsBetweenItsSplitAndItsRestart` in internal/storage/partition.
- **Cost:** the leader repeats its offer after the restart. No format or message changes.
