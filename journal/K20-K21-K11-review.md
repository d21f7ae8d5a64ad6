# K20, K21 and K11: three recorded cases of recoveries and replacements

**Found by** a review of the project's records.

**K20.** A recovered key service that waits for its mirrors said why only in logs. `recover` already names that wait. Now the `/readyz` of each node that waits for admission has the key leader's reason too. **Test:** `TestReadinessNamesWhyANodeIsNotAdmitted`. The wait itself is needed.

**K21** feared that a lagging controller group promotes a successor before it removes a dead voter. The order of KEY-15 covers that: each group plans with its own voters, and an unreachable voter counts as lagging. Nothing was changed. `TestUnreachableReplacedVoterLeavesBeforeItsSuccessorVotes` now pins the order. The case was not reproduced.

**K11** is fixed for file seal stores, and narrower with TPMs. A third mirror has acknowledged changes that two others lack only if those lagged. Since [KEY-46](KEY-46-recovery-from-lagging-mirrors.md), `recover` refuses a copy of the repository from before that lag. File stores [record each change during the lag](KEY-53-restart-in-repository-outage.md#a-change-that-no-mirror-has), so they also refuse a copy from that time (`TestFileSealStoresRefuseACopyFromDuringALagOfTwoMirrors`).
TPMs cannot be written that often, and accept it. The tests that need such a recovery, and `TestFlappingMirrorsCostFewWritesOfTheSealStores`, now simulate TPMs; their assertions are unchanged. Holding back seal rounds until every mirror has answered was not tried: one lost storage node would then delay every receipt after a recovery.
