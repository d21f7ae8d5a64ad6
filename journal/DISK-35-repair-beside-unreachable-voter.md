# DISK-35: a dead voter was not replaced while another voter was unreachable

- **Found by** an independent tester of the fix of DISK-27. It is not a regression of that fix.
- **Symptom:** storage-2 was dead, storage-1 had a wrong `--advertise`, storage-3 returned and two nodes joined. Two of six partitions still had storage-2 after 60 s.
  In some runs the unreachable node led a partition, whose reads failed for over 70 s while `status` counted none as unavailable. No record was lost.
- **Causes:** the destination stored an earlier replica, which `assessCopy` releases only once a majority of voters has shown its log position. The controller could ask only by dialing them.
  And a leader that drives a move ignored every request to take over, also one that a gateway had caused.
- **Fix:** after a failed dial, the controller puts its query into the reply to the node's heartbeat, and the node answers at once in another. The answer repeats the query's random ID,
  so it is as recent as that of a call. `assessCopy` is unchanged. A takeover that a gateway causes is now *urgent*: the leader hands over during a move too.
- **Tests:** `TestVoterThatAcceptsNoConnectionProvesCopyRedundant`, `TestStateQueryAcceptsOnlyItsOwnAnswer` and `TestUrgentTakeoverInterruptsMembershipChangeOnce`.
  With the tester's faults, four of four runs of the old code still had storage-2 at their end, and three still had failing reads. Four runs of the new code read every object within 9 s, and had replaced storage-2 within 17 s.
- **Cost:** two optional fields in heartbeats and one flag in probes, which 0.4.0 ignores; nothing replicated. The controller needs up to 10 s to notice that its dial fails. A handover restarts the move's snapshot.
- **Rejected:** handing over on every urgent request. Two gateways that each lack a route to another voter would restart the snapshot every 5 s, so only one handover interrupts each step of a move.
  `status` is unchanged: the partition has a majority, and now also a leader that the gateway reaches.
