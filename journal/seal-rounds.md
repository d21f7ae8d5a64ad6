# Seal rounds: rejected shortcuts, and rules that the first protocol lacked

## Problem

A round costs each member two seal store writes, two proposals and a wait for the archive. Each shortcut below
removes some of that. `internal/sim` plants each one in the real protocol code, and requires that its oracle
reports the stated result and that the same seed passes without the bug.

| Shortcut | What it would save | Result | Found by |
|---|---|---|---|
| A parent keeps its key under a new version | A rewrap of 16 children | The old leaf key is still reachable | Seed 0, no fault |
| Every member can open the whole root | Share collection after an election | One stale seal store recovers the user | Seed 0, outages |
| Shares only for reachable members | Up to two HPKE seals | All data is lost with one more store | Seed 2, outages and lost stores |
| Cosign once the removal is applied and older keys are gone | The key rotation of most rounds | A deposed leader's uncommitted epoch, under the same keys, reaches the user | Seed 1 of a script |
| Destroy the old key when the epoch is proposed | One commit | The epoch never commits; all data is lost | Seed 0 of a script |
| Cosign if the key was published after the checkpoint | 40 bytes in the slot | After a recovery a used key is published again | Seed 0 of a script |

Random faults found the fourth only at the 15th seed: the request must commit between the building of an epoch
and its leader's isolation. They did not find the last in 55 s, but that was my planted bug being too weak: the
real member destroyed its old key and generated the next in one step, before the shortcut could sign. Both now have scripts.

## Rules added to the first protocol

Each came from asking who holds a share that the majority does not count.

- **A superseded replacement disqualifies the outgoing member.** F replaces E and is superseded by G. If A, B and
  E approve, then C, D and F still open a root of {A, B, C, D, F}. The model confirms it (seal-round-model.md).
- **No epoch is encrypted to an incoming member until the replacement is archived.** Otherwise a recovery forgets F,
  and A, B and E sign a receipt while C, D and F open an old root.
- **Epoch numbers jump at a recovery.** A removal entry is (subject, request time, epoch). With reused numbers the
  new incarnation can rebuild a lost checkpoint exactly, and a key that was generated for the lost one, and used
  before the repeated removal, would count as fresh.
- **A recovery adds a lease without a holder.** A gateway that registered in the lost tail has a valid lease and
  is in no list. The price is 31.5 s before the first receipt.
- **A publication names its predecessor.** A delayed duplicate would otherwise publish a destroyed key.

A scripted simulation fails without the second rule, and another without the fourth. The third rests on reasoning
alone: its counterexample needs a backlog of more than one epoch.

## Found by review

- A restarted gateway reuses its session, so that receipts do not wait for the dead process's lease. A late release
  from that process dropped its successor's lease. The lease now names the process's start time.
- The 12-hour limit used only wall time. After a longer outage of the key service it passed over a healthy archive
  and an untried fence at once. A leader must now have waited 30 s itself.

## A rule that was relaxed

The first protocol encrypts each share to the newest committed key. Enforcing that at apply would reject every epoch that
is in flight while a member publishes, and a wave has ten publications a second. Apply accepts the key of the
current share too: the member cannot have destroyed it, and the result equals the order "epoch, then publication".
The strict form was not built or measured.

## Removal in request order

Epochs take the oldest requests and sort only within a batch. Picking neighbours in subject order from a large
backlog would share more ancestors, but one counter then no longer says what is removed, and requests can starve.
