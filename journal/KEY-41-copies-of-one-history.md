# KEY-41, KEY-42 and KEY-43: rolled-back key nodes erased a held user, deleted newer mirrors, and accepted a revoked key

**Found by** an independent tester of copies and rollbacks. KEY-43 is the rest of KEY-10 and KEY-12.

**Symptoms.**
- KEY-41: one rolled-back key node elected a stale one, which erased a held user, or stopped until a recovery.
- KEY-42: after a rollback of all key nodes and the loss of the repository, the leader deleted the mirrors with the only copy of newer users.
- KEY-43: such nodes accepted a revoked key and served a suspended user. After `confirm-archive`, a new hold kept nothing.

**Cause.** A verification lasted for the life of a process, whoever elected it later. The mirrors were compared only after sign-ups had depended on them, and any other mirror that differed was deleted once the repository agreed.

**Fix.** `mirrorComparison` treats the repository and the mirrors as copies of one history.
- Each term is verified again: by a majority of voters that were verified since their start and share its history, or else by the repository or two mirrors. No gateway is served until one copy agrees.
- The leader asks every storage node, since a rolled-back state may name former mirrors. A mirror with a signed file outside the history stops the service. The state lists it (`RecordDivergedMirrors`, cluster version 6) until an operator has emptied it, so neither a new leader nor the mirror's absence ends the conflict. No code deletes such a mirror.
- A leader that goes on without two mirrors keeps the checksums of the next 65,536 commands (`KeepChecksums`). Without them, a mirror that the rolled-back history had overtaken looked merely stale after a restart, and was replaced (`TestMirrorThatARolledBackHistoryHasOvertakenIsStillAConflict`).
- `confirm-archive` fails at once during that conflict, and says why.
- Positions are skipped after each accepted rollback: an emptied mirror, or the confirmation of an unverified history.
- A restarted replica that misses a voter reads the end of the copies, and votes for no candidate with a shorter log. The cluster then waits for the third node, and needs no recovery.

Within one incarnation every foreign command counts, also a harmless one, because its positions and epochs would be used again.

**Tests.** `TestLeaderThatARolledBackVoterElectsStartsNoErasure` in the simulation, which erases the held user if one verified voter suffices. `TestRolledBackKeyNodesKeepAndObeyNewerMirrors`, `TestRollbackThatTheRepositoryDoesNotShowReusesNoPosition`, `TestLeaderOfARolledBackVoterErasesNoHeldUser` and `TestRolledBackVoterElectsNoLeaderThatLacksAHold` fail on release 0.6.0. `TestForgedMirrorFileStopsNoColdStart` guards the signature check.

The tester's script for the reused positions expects `confirm-archive` to succeed beside the newer mirrors. An adapted copy requires the refusal, deletes the mirrors, confirms again, and then requires the hold and its event. It shows the fault on 0.6.0.

**Cost.** In virtual time, with three key nodes and 10 runs of each, the first sign-up followed a stop of the leader after 141 to 168 ms (0.6.0: 134 to 160), its restart after 8 to 10 ms (6 to 10), and a restart of all three after 260 to 304 ms (9 to 12). These include the changes to Raft of the same release.
- After a restart of all key nodes, gateways wait for two mirrors, or for 4 s if those do not answer. If neither the repository nor any mirror answers, no gateway is served; 0.6.0 served the known users.
- A restarted voter that misses another waits for up to 2 s for copies that hang.
- To accept a rollback, an operator must now delete the mirrors.

**Failed attempt.** At first `confirm-archive` gave up diverged mirrors that did not answer. A test showed that a confirmation from before the conflict then ended it at the next restart.

**A regression,** found by a tester of the fix: after sign-ups in an outage, the loss of the mirrors' disks and of the repository locked out intact key nodes. The comparison waited for storage nodes that could not enroll, and that only a gateway could remove. A confirmation now lets gateways be served, and an empty disk at a mirror's address answers the comparison, as after a recovery. Test: `TestConfirmationServesGatewaysAlthoughRequiredMirrorsAreLost`.

**What remains.** If the repository was rolled back too, or an empty one is confirmed, while every newer mirror is stopped, the old state is served until one returns. The kept checksums miss a mirror only if it has replaced its segments with a base more than 65,536 commands after the fork, and the old state has passed that too. Skipped positions do not cover a rollback to before a recovery.
