# When a key node may use its disk

## Problem

A key node starts with any mix of a current, old, empty or corrupt data directory and a current, empty or foreign
seal store. It must never vote under a replica ID whose log it lost, never create a second cluster, and never
destroy a key because of a wrong mount.

## Decisions

**One path for every defect.** A node without a usable replica starts no Raft group and sends the leader its store's
public keys. The leader answers with a new replica ID, with permission to reset the store, or with why it must wait.
Keeping an intact log as a voter when only the store is lost would save a snapshot, but needs a second path.

**The seal store is a witness.** Before a member generates a key it records the checkpoint size in `key-node.json`.
A store ahead of that file proves a rollback before Raft starts, with no peer. Comparing with the database would
give false alarms, because it is flushed lazily; comparing with the log needs a commit index, which is not synced.
The cost is one small synced file per round.

**Recovery runs on each host.** `key-service recover` only prepares a data directory, and the started nodes agree on
the incarnation as they do on a new cluster. One command over all stores would be shorter, and would bring a majority
of them together.

## What failed

**Only listed directories could be initial voters.** To keep a wiped directory from reusing a replica ID, a founding
named the random directory IDs of its founders, and everyone else had to join through the leader. The first 20 seeds
of the simulation passed. Seed 29 did not: a recovery was founded by a bare majority, one founder died before the
others had joined, and four healthy nodes waited for ever. The seal store already held the needed evidence, since it
is marked with the incarnation before the replica starts. Now any prepared member with an unmarked store takes its
initial voter, and the directory IDs are gone from the protocol.

**A wrong diagnosis.** After all five members were replaced and killed, three of them sometimes elected a key leader
but no controller leader. I assumed that the controller's group had not followed the last replacement, and made a
replacement wait for it. The test then passed, but the failed run's log showed that the group had followed. The cause
was in multiraft: the commit index of the last promotion was not stored, so the restarted nodes used the previous
voters. Without my change, 3 of 12 runs failed before that fix and 0 of 16 after it. The wait stays, because a
replaced node must not stop while it is still a controller voter.

**Bugs of the simulator.** It lost and duplicated a node's messages to itself, which proposed one creation twice and
left a learner waiting for a snapshot; and it destroyed further disks while a member was gone for good. These
accounted for the other failing seeds: after these fixes, seeds 0 to 1,199 passed.

## Replacements that never finished

**Original disks return.** `TestLostDisks` failed once, with seed 1600647437. A node had joined from empty mounts under a new
identity, that replacement was approved before Raft removed the old voter, and then the original disks came back. A retired voter
ran until its removal, and the removal waited for the successor on the same node. The node logged nothing, so I first searched
its shutdown for a deadlock. A retired voter now stops if its node has a successor.

The simulation had never returned a seal store. I discarded three versions of that fault:

| Version | Outcome |
|---|---|
| Swap any two members once the cluster looks repaired | 3 of 3,000 seeds lost the quorum: a delayed join request of the previous swap superseded a third member. |
| Swap two fixed nodes at any time | Missed the bug in all 15 seeds, since the next swap released the stuck node. 12 of 3,000 seeds panicked; the two that I traced swapped during the founding, a rollback that the simulator cannot detect. |
| Swap one member of a repaired cluster | Found the bug, but covered less than the real test. |

The kept version swaps two fixed nodes whenever they run their current replica. It fails 5 of 15 seeds without the fix, and none of 3,000 with it.

A review for the same kind of fault reproduced three more, all with `--replaces`:

| Fault | Fix |
|---|---|
| The design removes the old voter before it promotes the new one. Three key nodes then have two voters for the whole snapshot transfer, and one lost disk ends the quorum. | An old voter that is caught up stays until the promotion. One that is down or lagging is still removed first. |
| Seal stores lost before that removal blocked it, and their own replacement waited for it. | The same |
| The outgoing node led the controller and missed its own removal from the key group, so the controller's group never followed. | A controller leader without a current key replica for 5 s transfers its leadership. |

The new order departs from the design. Shares and cosignatures follow the member set, not the Raft voters, so it does not change what a
receipt proves. Its cost is that the old node may lead, and so hold the root, until the promotion. Members keep its address for that long.

Not fixed, and not reproduced: a lagging controller group can promote the successor before it removes a dead old voter. With three key
nodes, a second fault in that window would end the controller's quorum.
