# KEY-3: a leader that alone was cut off never handed over

- **Found by** an independent tester of receipts. The key leader alone lost its repository mount, or its route to the storage nodes or the gateway. No receipt came until it was killed.
- **Cause:** only Raft's own health moved the leadership.
- **Fix:** every 2 s the leader asks the other voters who has called them. After a failure of its own, all of them also probe the archive or that partition. It resigns for 5 minutes if it has lacked for 7 s what another voter has, so an outage of all nodes causes no election. The controller's leader does the same for its callers. A leader that cannot open the root resigns too.
- **Tests:** `TestLeaderResignsOnlyForAnOutageThatOthersDoNotShare`, `TestLeaderResignsIfACallerReachesOnlyItsFollowers`. The case of the root has none.
- **Cost:** one new call between key nodes. With a preferred zone, a node whose fault lasts may lead again briefly every 5 minutes. Leaders of partitions have no such check.

**Still open,** from a tester of the fix: if the leader and one follower lose the repository, and the third node has no route to the gateways, leadership can end on that node, since the others have resigned. Reads then get 503, which they did not in 0.4.0. Proposed: such a leader may hand over to a voter that has resigned.
