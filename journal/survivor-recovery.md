# Recovering from a surviving replica

## Problem

With two of three replicas lost, the only way on was `backup restore --discard-minority`, which deleted a replica that had everything up to the last second.
The restore's own check also ignored learners, so a caught-up learner was deleted without that flag.

## Options

| Option | Verdict |
|---|---|
| Append membership changes to the survivor's log by force, and keep its replica ID | The lost replicas can return with other entries at the same terms and indexes, and they know the survivor's ID. |
| Export the survivor and import it into an empty group | It needs space for a second copy, assigns new revisions, and takes as long as the data is large. |
| **Start a new group from the survivor's state, in place** | One state record is rewritten. A split's child starts the same way, so the mechanism is shared. |

## Details that matter

- The survivor applies its uncommitted entries. An entry that the leader and the survivor had was acknowledged, and a follower learns of the commit up to 250 ms later.
- The first plan continued at the next log index. The lost replicas may have used those indexes, and revisions are made of them: a conditional write could have matched a
  lost revision, and a cached listing would have missed changes. A gateway with an old map does not know of the new incarnation, so comparing incarnations is not enough.
  The new log starts 2³² entries later, with no sessions and no known deletions before that point.
- A survivor that missed a split holds both halves. The node divides it at the controller's ranges, highest first.
- Refusing `node remove --force` for the last replica first used the heartbeat table, where a killed node is up for four more seconds. That broke the documented restore. It now calls the node.
