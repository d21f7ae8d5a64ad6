# DISK-35: a dead voter is not replaced while another voter is unreachable (open)

- **Found by** an independent tester of the fix of DISK-27. It is not a regression of that fix.
- **Symptom:** storage-2 was dead, storage-1 had a wrong `--advertise`, storage-3 returned and two nodes joined. Two of six partitions still had storage-2 after 60 s.
  In some runs the unreachable node led a partition, whose reads failed for over 70 s while `status` counted none as unavailable. With the right address the partitions are repaired, and no record is lost.
- **Suspected causes**, from the logs and the code: the destination stores an earlier replica, which `assessCopy` releases only once a majority of voters answers the controller's dial.
  `selectSuccessor` does not transfer the leadership of a partition that is changing, even from an unreachable node.
- **Fix:** none has been tried. The first cause is the check that precedes every deletion of a replica, and it must not be weakened.
- **Test:** the case `repair-waits-beside-unreachable-voter` in test/knownissues. It checks the repair, not the reads.
