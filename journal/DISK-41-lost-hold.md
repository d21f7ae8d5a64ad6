# DISK-41, K17 and ERASE-12: a partition served without a hold or a fence

**Found by** an independent tester of copies (DISK-41). K17 and the rest of ERASE-12 were known from reading the code.

**Symptom.** One replica was rolled back while the other that had a hold was down. The partition lost the hold for good, and deletions destroyed versions while `hold list` showed it. A partition that returned from an outage also served gateways, and expired records, before the key leader's retries had delivered its pending fences and holds.

**Cause.** Only gateways observed committed entries. The key leader sent each hold and fence until one acknowledgment, and nothing ordered those retries before the partition's own work.

**Fix,** from cluster version 6:

- Key nodes are observers. They refuse no partition, because that would block receipts.
- Each replica asks the key leader which fences and holds its range may lack, and a leader commits the missing ones. It does so at its start, every hour, before an expiry, and after 5 s without a leader. The answer has the pending holds, and the pending fences older than 6 hours.
- An election that a rollback may have escaped skips terms. After one, the answer also has all confirmed holds and releases, and the leader reads the erased users of its range in the background.
- A new leader refuses gateways for up to 3 s meanwhile. Without an answer since its start, or for 5 hours, it refuses them until it has one. A receipt passes over a fence only after 12 hours, so no partition serves that user afterwards.

A node used to learn the cluster version by polling its map every 100 ms, so a starting replica could skip every check that depends on it, also the query of the gateways. It now learns the version with the map. The first form of that change started every node at the newest version, which the rolling upgrade tests showed (`TestWatcherStartsAtTheInitialVersion`).

| Option | Outcome |
|---|---|
| Ask in every new term | Each failover would depend on the key service. Followers keep their own lease instead. |
| Send holds again when a diverged replica is found | That may be never, and deletions in between destroy versions. |
| Refuse a range while it has a pending hold | A cut between the key leader and one storage node would stop all users of the partition. |

**Tests.** The five in internal/storage/partition/userstates_test.go fail without the fix, which also reproduces K17 and the expiry of ERASE-12 in one process. `TestPartitionIsToldOfTheFencesAndHoldsThatItMayLack` covers the key leader's answer.

**Cost.** One call to the key leader for each replica at its start and every hour, and one for each search that finds expired records. After a skip of terms, each affected leader reads [the erased users of its range](K54-work-that-grows-with-the-cluster.md) once. A storage node that cannot reach the key service for 5 hours refuses gateways, whose own leases end after at most one.

**Limits.** A deletion that commits while the request for a hold is still unanswered precedes that hold. If the key service is down during the 3 s after an escaped rollback, a deletion can precede the repair.
