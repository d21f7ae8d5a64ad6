# DISK-26: a torn write beside a stopped voter cost 10 minutes without a leader

**Found by** an independent tester of power loss, who stopped one of three key nodes and cut the power of another.

**Symptom.** The cluster served nothing for over 10 minutes, although a majority ran.

**Cause.** A torn batch looks like [damage to acknowledged entries](DISK-6-damaged-last-batch.md). Their only other copy could be on the stopped voter, so the replica waited for it.

**Fix.** A host stores a marker file for a node that has been unreachable for 2 s. The marker names a synced batch that follows everything that this node's messages have caused, and the host removes it durably before it delivers another. If the replay reaches that batch, an unreadable last batch holds nothing that was committed with that node alone, and the replica does not wait for it. The waits after any crash still apply.

| Option | Outcome |
|---|---|
| Take zeros for a torn write | A recycled segment holds old data instead, and a zeroed sector can be damage. |
| End the wait once all gateways have answered | A restarted gateway answers too, and key nodes have no such observers. |
| A record in each group's log | Its cancellation could be in the lost batch, and followers would need another rule. |

**A loss that the first version caused.** It had no sequence in the marker, and relied on two empty batches to turn earlier damage into a gap. An independent tester overwrote a write's batch together with those, and read the old value after 3 s (`TestMarkerDoesNotCoverTheBatchesBeforeIt`).

**Test.** `TestTornWriteBesideAnAbsentVoterCostsNoLongWait` and `TestDamagedTailStillWaitsForAVoterThatHadReturned` in internal/replication/multiraft. The marker belongs to the host, so the model of one replica does not contain it.

**Cost.** From cluster version 6, a peer's outage of over 2 s costs each node an empty batch and one file. Its return waits for one sync of a directory. That was not timed.

**Limit.** The wait remains if the other voter failed less than 2 s before the power loss, or 10 s on an idle cluster, or if a group of five lacks a second voter. The lost batch may then really hold an acknowledged entry.
