# Restarts, snapshots and the log's tail

## Torn write or corruption

A damaged last batch may be a write that never finished or an acknowledged write that rotted.

| Option | Verdict |
|---|---|
| Truncate at the first bad checksum | Silently drops acknowledged entries after a bit flip |
| Several writes in flight | A valid batch after a bad one proves nothing, so the two cases cannot be told apart |
| One write in flight, consecutive sequences, and an empty batch when idle (chosen) | Only the last batch before a crash is ambiguous, and the rollback checks cover it |

## Snapshots need not be atomic

An atomic restore of a partition needs space for two copies. The host instead marks the state machine invalid before the first chunk. That is safe only because a replica refuses a snapshot whose last entry it already has: a majority without it then holds that entry, so the group never needs the invalid replica as its leader.

The first version abandoned a transfer on any transport error. A 400 ms stall would have restarted a transfer of many minutes from nothing, so chunks are numbered and retried.

## What the simulation found

The commit index is not synced by itself, which saves a write for each batch. In 1 of 20,000 seeds that stopped a group for good: a voter was removed and deleted, every node restarted, and one disk was lost. The two survivors had the removal in their logs but not its commit, so they waited for three votes of four.

Applying a membership change now stores and announces the commit index, and replicas without a leader adopt each other's commit index. `TestElectionDoesNotNeedRemovedVoter` covers it. The first form of the adoption demoted a candidate in the middle of its election in 4 of 5,000 failovers; it now waits until the vote is over.

That left one case: the removed replica is deleted before any follower has synced the commit, and then the leader is lost. ReadIndex before the deletion did not help, because a follower answers a heartbeat before it syncs. Followers now report when they have, and the agent reports a membership only once a majority has (`TestRemovedVoterIsKeptUntilMembershipIsDurable`).

A review found what the simulation could not, because its state machine keeps no locations: a replica that had accepted a snapshot truncated its log past the durable index. An incremental snapshot keeps those entries, so reclamation could free their values. `TestIncrementalSnapshotRetainsUnflushedEntries` covers it.

## Does the simulation catch bugs?

Nine bugs were planted one at a time and run with the default seeds.

| Planted bug | Caught |
|---|---|
| Acknowledge before the sync | Yes |
| Reuse a ReadIndex context | Yes |
| Add reads to a round in flight | Yes |
| Skip the comparison of logs after a restart | Yes |
| Let an empty or re-added replica vote freely | Yes |
| Keep the restore mark only in memory | Yes |
| Truncate past the durable index | Yes |
| Do not store the commit of a membership change | Yes |
| Do not sync a vote | No: two leaders in one term need too exact a crash. Caught since the simulation checks each granted vote against the disk at the next boot. |
