# DISK-40: the loss of one zone lost photos although `status` was healthy

**Found by** an independent tester of the runbooks.

**Symptom.** After the drain of a zone's only blob disk, or the restart of its only node, volumes had two replicas in another zone. Those two acknowledged photos while the third was paused. Without that zone,
8 of 8 photos were unreadable. The verdict had been `healthy`, without a majority line, and no alert fired.

**Cause.** `listCriticalDomains` counted key nodes and partitions, but no volumes. `Volume zones` compared with the zones that have blob disks, and was not part of the verdict.

**Fix.** The assessment counts volumes by the nodes of their current members, including idle volumes and those with a move in progress. `listCriticalDomains` applies its one rule to them, for zones and hosts.
`status` prints a `Replica majority` line, and `ShredstoreVolumeMajorityInOneDomain` fires. The verdict is `degraded` if the storage nodes, whatever they store, span three domains of that kind.
After a restart it thus stays `degraded` until those volumes have moved or been retired.

**Rejected.** The index of copysets already has such counts, but it counts a move as finished when it starts. Requiring acknowledgments from two zones would stop uploads in a cluster with blob disks in two
zones whenever the smaller one is down.

**Test.** `TestVolumeMajorityInOneDomainIsReported`, `TestVolumeCountsByNodesFollowTheRecordsDuringADrain`, and the new alert's row in test/alerts.

**Cost.** `status --check` passes later after the return of a zone, and not at all while three zones have storage nodes and only two have blob disks. No format changes.

**Limit.** Storage nodes in one or two zones remain a permitted weak configuration: the line and the alert show, and the verdict is `healthy`.
