# Mirrors of the key archive on storage nodes

## Problem

Two reproductions lost data when the key data directories were lost during a repository outage: the users created meanwhile ([KEY-7](KEY-7-unarchived-user.md)),
and after 12 hours of a pending erasure everything ([KEY-18](KEY-18-long-archive-outage.md)). The archive holds only what the adversary already gets, so storage nodes can keep it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What a mirror holds | A whole archive, written by the same `archive.Writer` | Only the segments of an outage. That needs no base, but a second kind of chain, and does not survive a lost repository. |
| Which nodes | The voters of one partition | A placement of its own, which would repeat the controller's rules for zones, hosts and drains |
| How `recover` knows that it needs them | A generation in the seal stores, written before the first sign-up of an outage | Always requiring two mirrors or a flag: every recovery with stopped storage nodes would change, although the repository nearly always suffices. Comparing after the start: a seal round in between makes the loss final. |
| How that requirement ends | A later generation in the repository | Clearing the mark, which costs a second TPM write and races with acknowledgements |
| How the set changes during an outage | A new generation, which needs new marks | Joint consensus of both sets, which stops for good if two old mirrors are dead |
| How `recover` authenticates | It signs the storage node's ID with the seal store | A certificate needs a key leader. A key of the TLS session is unknown to the server for a caller without one. |
| What continues a mirror after an election | A buffer of the last 32 MiB that is never trimmed | The repository's buffer, which is trimmed when a mirror may still be behind, so most elections would cost three bases |

A seal round relies on the mirrors only after 12 hours, because it makes the repository unopenable. After 20 hours it relies on nothing, as the counting argument of KEY-18 demands.

## Evidence

- Both reproductions pass with an unchanged `recover` command.
- `TestArchiveMirrorModel`: no violation in 1.5 million states with 3 commands, and 30 million with 4. Each of nine planted bugs is found. It omits elections, replacements of members, rolled-back mirrors, gaps and a lost repository.
- `TestReceiptDeadlineModel`: at most 21 hours with a lease of 75 minutes and rounds of 1 or 4 hours. Rounds of 13 hours miss 24.
- The key service's simulation covers seal rounds and recovery with mirrors. The marks are outside `driver`, so the Spin model, `mirrorset_test.go` and the cluster simulation cover those.
- `audit` recovers a live user from the mirrors and seal stores alone, and no erased one, also with a mirror from before the erasure.

## Wrong guesses

- Refusing an archive whose signers the seal store has not recorded also refused a cluster in its first second, since members recorded them only after the first base. They now record the initial members at once.
- A recovery from a mirror made the leader call the returning repository rolled back, because it lacks the recovery's origin. With mirrors it now expects only the last recorded end, which is up to 2 s older.
- Following the mirrors that each copy names is not enough. Two new mirrors can acknowledge a change of the set before any old one has it, and a repository can fail before it names any. Virtual time showed both as a refusal. A recovery now asks every storage node of the controller's archived state.
- The first bound on a stalled mirror counted 20 hours from the stall for a request that may be backdated. A mirror that failed in hour 11 would have missed the 24.

## What independent tests broke

| Fault | Wrong guess | Fix | Rejected |
|---|---|---|---|
| Rolled-back key nodes answered 404, and a seal round made the mirrors unopenable | The repository verifies a history, and a mirror answers soon enough to object | Members report their marks. The leader writes nothing until a majority of the marks, and if needed of the mirrors, agrees. A predecessor's archived sequence no longer verifies a history. | The leader's own mark, which a minority lacks. Refusing all requests at once, since restarted storage nodes could then not enroll, and the conflict could never be cleared. |
| `--mirror` accepted a stale or gapped copy | The mark alone decides whether a majority is needed | Any listed file beyond the result needs `--allow-gap`, and an unknown end of the repository needs a majority | Keeping the earlier incarnation in the mirrors, which would double their size after most recoveries |
| A second recovery followed the mirrors of an outdated first one | A later incarnation is newer | The mirror's origin is compared with the repository's end. After a recorded conflict the repository wins; otherwise `recover` refuses. | Always choosing the repository, which would discard months if a retired one were mounted |
| A recovery from healthy mirrors lost a hold and the last sign-ups | The repository and the key data directories are not lost together | Mirrors write whenever the repository does, and callers wait for both, with a timeout | A separate poll for the mirrors, whose phase adds up to 20 ms. An unbounded wait, which would let two storage nodes stop sign-ups. |
| Users of an outage that began on 0.5.0 were lost | An archive below version 5 has no mirrors | Such a recovery asks every storage node, and the first mirrors of a failing repository are required at once | |
| `--allow-rollback` required no adoption | Every rollback is detected | The flags decide, and any initial member's suffices | |

## A recovery from an outdated copy while the storage nodes are stopped

A copy of the repository from after the last seal round opens, and no mark exists if the repository never failed. `recover` then succeeded without a mirror. The first base of the new
incarnation deleted the earlier one from each mirror, with the only copy of the users created since the copy. `TestRecoveryFromAnOutdatedCopyWaitsForTheMirrors` reproduces that.

| Option | Result |
|---|---|
| `recover` always needs two mirrors or `--storage-lost` | Rejected. Restarted storage nodes have no certificate until a key leader runs, and the documented recovery after the loss of every disk would need a new flag. |
| Only keep the mirrors' files | Not enough. The next seal round destroys the keys that open them, and a lost erasure request or hold is ignored meanwhile. It remains as a second guard, for a mirror that returns late. |
| Merge the mirror's users into the new incarnation | Rejected. Both histories may have created the same user, and the old root would have to stay openable across receipts. |
| The recovered leader finishes the comparison before it serves or writes | Chosen. The new incarnation has then acknowledged nothing, so a second `recover` loses nothing. It reuses the comparison of a cold start. |

Wrong guesses:

- Any file beyond the origin proves an outdated repository. Mirrors and the repository write on separate timers, so a mirror is often one segment ahead. The leader decodes such segments, and ignores the commands
  whose acknowledgement never waits for the archive. A first list had only epochs, seal rounds and leases, and two tests of `test/backup` stopped on the enrollment of a restarted storage node. An unacknowledged creation in the last segment cannot be told from an acknowledged one, and costs a second `recover`.
- Known users can be served meanwhile, as after a cold start. One of them may have an erasure request that only a mirror has, so all keys are withheld.
- The leader's peers include every storage node. A rebuilt controller names only those that have registered, so three emptied former mirrors would have passed. The leader reads the archived list of nodes.

No receipt can be lost this way, because its seal round makes every earlier copy unopenable.
`TestOriginComparisonModel` covers the comparison (1,833 states, five planted bugs), without a change of the set of mirrors. Two steps of `test/system` run it on real processes.

### A pending erasure made the newer mirror unopenable

The release of seal rounds after 20 hours also applied during the comparison. The limit seemed to leave the operator 20 hours, but the age counts from the request: after a day without key nodes, the
seal keys were gone within five minutes of the start (`TestOverdueErasureLeavesAnUncomparedMirrorOpenable`).

| Option | Result |
|---|---|
| Keep the release, for the 24 hours | Rejected. It delivered no receipt, because no gateway is served before the comparison. |
| Keep a seal key that opens the mirror, and issue the receipt | Impossible: that key opens the erased user ([KEY-18](KEY-18-long-archive-outage.md)). |
| The leader starts its epochs, fences and rounds only after the comparison | Chosen. The recovery ends with the comparison or with `--storage-lost`, and an overdue erasure then needs only its round. |

A guess that a scheduled erasure could start meanwhile, against a hold in the mirrors, was wrong: `Term.CheckHistory` already prevented that.

### A revoked storage token enrolled during the comparison

An earlier form of `TestStorageTokenEnrollsNoNodeBeforeTheMirrorsAreCompared` reproduced it. Nodes on empty disks under the mirrors' names could then also answer the comparison, which made the token valid for good.

| Option | Result |
|---|---|
| Only recorded identity keys enroll | Not enough. The documented recovery after the loss of every disk would need `--storage-lost`. |
| A refused request to enroll counts as an empty mirror | Not enough. The holder of the token can send one for each name, and a node that got a new disk after the copy may have a mirror. |
| The request says whether the disk has a mirror, and the leader finds the sender's TLS key at the address that the cluster has for that name | Chosen. The node gets its certificate only after the comparison. |

Whoever has the revoked token and the addresses of all storage nodes but one is indistinguishable from an operator who has replaced every disk. No copy that can be read has the revocation then.
The check of the address first applied to every archive, and `TestReleasedRepositoriesRestore` then failed: the archives of earlier releases are restored at other addresses, without a flag. A copy that names no mirror is
therefore exempt ([KEY-40](KEY-40-revoked-storage-token.md)).
A removed node still renews its certificate with its identity key, as the leader cannot read its mirror otherwise; the second recovery locks it out again.

## A newer mirror that returns late

Two mirrors can agree with an outdated copy while the third is stopped and has a user who was created as the others failed. That was only logged. The leader of a recovered cluster now repeats
the comparison with every storage node, and `status` names such a mirror. It does not stop, because the new incarnation has acknowledged changes by then, so either choice loses some.

The manual said that a second `recover` brings such files back. `TestLateNewerMirrorRecoversItsUsers` showed that it does not: the repository and the mirror both have the later incarnation, which wins.
The test now runs the steps that work. They are manual, because an option that prefers an earlier incarnation would discard acknowledged changes after one mistyped flag.

A copy from before cluster version 5 is now compared too. It was exempt because a storage node of release 0.5.0 answers an unknown method like a node that is starting. The leader tells them apart by the version
of the TLS handshake. A key node of that release ignores the flag in `StartIncarnation`, and compares nothing while it leads.

## A revoked access key worked before the comparison

An independent tester recovered from a copy that preceded a revocation, with the storage nodes stopped. Only key lookups waited for the comparison, so the gateway's lease carried the revoked admin key.
Now every call of a gateway but the status waits, and so do the enrollment of gateways and the tokens of key nodes (`TestGatewaysGetNoAccessKeysBeforeTheMirrorsAreCompared`).

Admitting only `node remove`, which was the way past lost storage nodes, is no fix: the revoked key could remove the stopped mirrors, and would then be valid for good. The leader cannot tell that from
an operator who removes lost nodes after a recovery from a current repository. So that step is now a second `recover` with `--storage-lost`, which needs the seal stores, and loses nothing because nothing was served.

## Segments without a base

On a busy machine, `recover` refused a cluster that was seconds old: each mirror had two commands beyond the repository, but no complete base. A mirror gets segments while its base is written, so that the buffer need not last that long.
Nothing was at risk, because no acknowledgement counts such a mirror. But a listing cannot tell it from one that has lost its base beside an outdated repository, so the refusal is right.

Ignoring mirrors without a base would have hidden an outdated repository. The first fix stopped their segments at the end of the repository, or 16 MiB before the last command, so that the buffer could not
overflow during a base. A recovery still needed `--allow-gap` after an outage of over 16 MiB, and after an overflow of the buffer behind a complete base.

Now the name of a segment beyond the repository says which base it awaits (`…-awaits-SEQUENCE`). It counts as a possibly acknowledged change only if the mirror has a manifest of that sequence or later, or if it continues
the chain (`TestSegmentsThatAwaitTheFirstBaseAreNoGap`, `TestProvisionalSegmentsCountOnceTheirBaseIsComplete`). That replaces both bounds. Rejected without a trial: holding the commands in memory until the base ends, which has no
limit, and a marker file, whose deletion would have to precede each first acknowledgement.

The refusal recurred, because the guess that only a new writer lacks a base was wrong. A storage node can restart with an empty disk between two writes. Its writer then stored the next segment, and only afterwards checked the
previous file. Now the storage node checks that file first, in the same request, for each segment and manifest (`TestMirrorsThatWereEmptiedBetweenTwoWritesDoNotPreventARecovery`). A separate request would add a round trip to each sign-up.

## An outage that began before the first mirrors

`TestUsersOfAnOutageBeforeTheFirstMirrorsSurviveARecovery` failed in 4 of 40 runs. Its rolling restart takes a few virtual milliseconds, and sometimes no node passes on that the history is verified.
Only the repository can then verify it, and the leader required the first mirrors only for a verified history. `firstmirrors_test.go` forces that state with a cold start, and two related ones.

| Fault | Result | Fix |
|---|---|---|
| An unverified history never required its first mirrors | `recover` succeeded without the user, which left only the later comparison. Rolled-back key nodes served without a conflict. | The condition is gone. |
| Only the first generation could become required. A repository that hangs counts as failing after 10 s, and a change of the mirrors could come first. | The same `recover` | The state keeps the sequence of the first generation, and any generation is required while the repository lacks it. |
| Key nodes that were rolled back during the outage wrote the first mirrors, which then reached further than the repository | `recover` chose the mirror, and lost the repository's users without a warning | It compares the mirror's checksum at the repository's end, and treats a difference as a fork. |

Rejected: requiring the mirrors whenever a failing repository lacks the current generation. It needs no new field, but a mirror replaced in an outage without sign-ups would cost a TPM write and two mirrors in each recovery.

Two costs remain, both refusals. Rolled-back key nodes now mark the seal stores, so the recovery from the repository needs `--storage-lost`, which then loses nothing.
And a recovered leader can take the wait for its comparison for an outage, and require the mirrors for one generation.

## Cost

The leader signs, sends and reads back each file four times instead of once, and each key node keeps 32 MiB more. The mirrors get as many segments as the repository. Sign-ups need no mirror while the repository works
(`TestCreationsNeedNoMirrorWhileTheRepositoryWorks`). The effect on an erasure wave has not been measured. A seal store that has recorded a generation cannot be used by 0.5.0.
