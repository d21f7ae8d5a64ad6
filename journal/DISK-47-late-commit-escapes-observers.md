# DISK-47 and DISK-49: a vote relied on an outdated or missing answer of the observers

**Found by** an independent tester of replication. Release 0.6.0 has both.

**Symptom.** A rollback of one replica lost an acknowledged write, although its gateway ran throughout.

- DISK-47: the follower's acknowledgment from before its rollback reached the leader 2 s late, the write committed, and the leader crashed.
- DISK-49: the key nodes lost their majority for over 30 s, just after the rolled-back replica's start.

**Cause.** A replica asked the observers once, 500 ms after its start, and relied on that answer for a vote much later. A stamp outdates an acknowledgment only once the leader has heard from the new process. The query also took a failure to list the gateways for an empty list.

**Fix.**

- A replica asks again when its wait for a report ends, and when a silent voter stops. While a voter stays silent, an answer is valid for 2 s. Answers accumulate, since a gateway may restart between two. A node runs one query at a time, for all its replicas.
- A node's first query waits for the controller's list. Later ones use the previous list after 2 s.

**Tests,** which fail without the fix: `TestEntryThatCommitsAfterTheFirstQueryOfTheObserversIsKept` in the Raft simulation, whose random faults and model now repeat the query too, and `TestVoteDependsOnEveryAnswerOfTheObservers` and `TestObserversAreAskedDespiteAnOutageOfTheController` in internal/storage/partition.

**Cost.** One more query after a wait for a silent voter, which takes 1 s if an observer is silent too. A replica that lacks a voter and has never reached the controller does not vote.

**Limits.** A leader that stays cut off can commit with such an acknowledgment after the last query. Only leases would prevent that. A key node still reads the archive's end once; the new leader's comparison with the archive reports what that misses as a conflict.
