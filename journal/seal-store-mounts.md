# Wrong mounts and vanishing seal stores

## Problem

Release 0.2.0 treated an empty seal directory as a lost store and replaced the member. A rolling restart of three nodes with the
seal volume unmounted therefore moved a majority of the shares to the root file system, under the mount point, and the original stores
no longer opened anything. It also never read a store after start, so deleted stores counted as healthy until the restart that lost them.

## Replacement

| Option | Outcome |
|---|---|
| Never replace without an administrator | Safe, but a rebuilt host waits for a person although four good stores remain |
| Count confirmed members from the replicated state | Unsafe: a confirmed store that is lost but not yet replaced still counts. The simulation has this case. |
| Count confirmed stores that reported a read-back in the last 2 s | Chosen. Apply also checks the replicated count. |

The confirmation of a waiting node lives only in the leader's memory, bound to the node's join ID. A restart, which may bring other mounts,
ends it, and it needs no new command, so it works in the middle of an upgrade. Binding it to the signing key was the first idea, but
a used store is reset before the replacement and gets a new key. A 0.2.0 leader would replace without asking, so an unused store joins through an RPC that such a leader lacks.

`--replaces` counts as a confirmation: a person names the outgoing member, and the documented procedure of 0.2.0 keeps working.

## Repair

A new file is written only if the open one has no link left and the directory is on the same device. A moved or unmounted file still
exists, and a second one would be a copy that keeps old seal keys. An emulator's socket can reach another TPM without any error, so a
repair compares the endorsement key, which `TPM2_Clear` keeps.

A flipped bit is corrected by trying all 768 positions against the 112-bit checksum. That needs no change of format, and so also protects
existing stores. Recovering the seed from a slot with more damage was dropped: such damage rarely spares the 32 seed bytes, and the
checkpoint beside them, on which cosigning depends, would be unknown.

## A second creation

Five nodes on empty mounts cannot tell that from a first start. A flag for the first start would stay in the unit file, and would break the documented
commands. Storage nodes know the earlier cluster, but reach the key nodes only after the creation. So three pieces of evidence
outside the mounts each veto it: the key archive, a marker beside the token, and the age of `init`. The gap is a cluster younger than 7 days whose token directory is read-only
and whose repository is absent or unmounted too.

Wrong guess: the age came from the certificate's `NotBefore`, which is backdated by 7 days for clock skew, so no cluster could start.
