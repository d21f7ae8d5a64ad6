# Model-checking seal rounds and replacement

Replacement and round liveness had only been reviewed on paper. `test/model/seal_rounds.pml` models the
apply rules of `keyservice/state` and the member steps of `keyservice/protocol`. It includes members with
outdated views, uncommitted epochs, and replacements that are superseded or follow each other.

| Members | Replacements | Property | States | Violations |
|---|---|---|---|---|
| 3 | 2 | Safety | 6,710,617 | 0 |
| 3 | 2 | Liveness | 6,846,822 | 0 |
| 5 | 0 | Safety | 3,365,249 | 0 |
| 5 | 0 | Liveness | 5,295,755 | 0 |
| 5 | 1 | Safety | 162,376,850 | 0 |

The last row was run once by hand with hash compaction (`-DHC4`, 7 GB, 7 minutes), which can in principle
miss states. Safety is that fewer than a majority of shares of any root that reaches the user survive the
receipt, and that no step destroys a key of the committed epoch.

Those rows allow one epoch in flight. With two, of which any prefix commits, three members have no violation either: safety
with two replacements (19,157,543 states), and liveness with one (1,564,395 states). The leader allows six.

## Planted bugs, all detected

| Bug | Consequence |
|---|---|
| Cosign with a key from before the checkpoint | User recovered |
| The incoming member signs without approval | User recovered |
| The outgoing member counts toward a receipt | User recovered |
| The outgoing member approves a superseded replacement | User recovered: the first incoming member still has a share |
| Destroy the old key when the epoch is proposed | Share lost |
| The outgoing member destroys its keys before the new epoch | Share lost |
| No epoch for an unused seal key | No receipt |
| A round abandoned by a replacement is not reopened | No receipt |

The fourth is what the first version of the protocol allowed. It was noticed while the state machine was written, and
the model confirms it.

Liveness needs more than any majority: a majority of the newest set and, during a replacement, a majority
of those who may approve it. After a superseded replacement that is three of the four continuing members.

## What failed

The first model named each key by its round number, and did not finish three members with two replacements
in 60 s. Naming keys by rank in their store and replacing the symmetric members in order brought that to
13 s. The two changes were not measured separately.

## Not modelled

Raft and its membership changes, the key tree, leases, fences, the archive and recovery.
