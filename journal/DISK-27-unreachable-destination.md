# DISK-27: a node that accepted no connection stopped the repair of every partition

- **Found by** an independent tester of membership changes.
- **Symptom:** a fifth storage node had a wrong `--advertise`. Another node died, and 72 s later its six partitions still had two replicas. The new node's drain did not end, and volumes were opened and repaired on it.
- **Cause:** both planners judged a destination by its heartbeats. No move of a partition was cancelled, and repairs waited for the destination's move slots.
- **Fix:** if the controller's dial of a node fails, or the node reports stale replicas, up to three storage nodes in different zones dial it. It is unreachable once two of them fail in two successive checks.
  It then gets no replica, its moves are cancelled or redirected, and its open volumes are paused. It stays up, so no repair starts. A drain also cancels the moves of partitions to its node.
  A volume with one dead and one unreachable member is repaired from the third. Unless the copy has the digest of that unreachable, complete member, the volume is
  *possibly incomplete*, as after two dead members, until one of the two is merged. Neither node is safe to stop or removable meanwhile.
- **Tests:** `TestUnreachableNodeBlocksNeitherRepairNorItsDrain`, `TestMovesToUnusableNodeAreCancelledWithoutCopies`, `TestRepairAvoidsUnreachableNode`, `TestUnreachableNodeGetsNoVolumesAndLosesNone`
  and `TestRepairWithUnreachableMemberIsCompleteOnlyIfDigestsMatch`.
- **Cost:** one RPC, sent only about suspected nodes; nothing replicated. Checks are 10 s apart, and each new controller leader needs two, so it uses the node until then. Nodes of 0.4.0 dial for nobody.
- **No fault:** the drain of a node that reaches no other storage node does not end, because it deletes no chunk until the members have listed it. In two runs with four nodes, every partition and volume
  had three replicas elsewhere after 50 s, and `safe-to-stop` agreed. In one the drain ended 3.4 s after the links returned. In the other the node was stopped, and `node remove` succeeded without `--force`.
- **A missed trigger:** a node that holds only blobs reports no stale replicas, so it was never suspected while the controller could dial it. The probers now dial such a node in every check, which costs three
  TLS handshakes for each every 10 s. Waiting for a stalled move would have cost that move 30 s first. `TestBlobOnlyNodeThatOnlyTheControllerReachesIsFoundUnreachable` shows it.
- **Wrong guess:** the first fix waited for the matching digest. A member that is isolated in both directions never becomes complete, so its volumes were not repaired.
- **Rejected:** planning on the controller's dials alone. A fault of its own links would have stopped every repair and paused every volume.
