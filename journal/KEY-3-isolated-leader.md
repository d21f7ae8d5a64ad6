# KEY-3: a leader that alone was cut off never handed over

- **Found by** an independent tester of receipts. The key leader alone lost its repository mount, or its route to the storage nodes or the gateway. No receipt came until it was killed.
- **Cause:** only Raft's own health moved the leadership.
- **Fix:** every 2 s the leader asks the other voters who has called them. After a failure of its own, all of them also probe the archive or that partition. It resigns for 5 minutes if it has lacked for 7 s what another voter has, so an outage of all nodes causes no election. The controller's leader does the same for its callers. A leader that cannot open the root resigns too.
- **Tests:** `TestLeaderResignsOnlyForAnOutageThatOthersDoNotShare`, `TestLeaderResignsIfACallerReachesOnlyItsFollowers`. The case of the root has none.
- **Cost:** one new call between key nodes. With a preferred zone, a node whose fault lasts may lead again briefly every 5 minutes.

## Resignations stranded the leadership

- **Found by** a tester of the fix. The leader and one follower lost the repository, and the third node had no route to the gateway. It ended as the leader, and reads got 503.
- **Cause:** no leader handed over to a voter that had resigned.
- **Fix:** a leader that lacks a caller hands over to a voter that has it and resigned only for the archive or a partition.
- **Test:** `TestUnreachableLeaderHandsOverToAVoterThatResignedForTheArchive`.
- **Cost:** while all these faults last, the third node leads for about 10 s every 5 minutes. Gateways serve only cached keys meanwhile.

## Leaders of partitions

- **Found by** a search for the same mistake. A gateway without a route to one storage node got 503 from that node's partition for the whole test, 2 minutes.
- **Fix:** after 5 s of redirections to a node that it cannot reach, a gateway asks the follower to take over. That follower does not return a leadership to that node for 5 minutes, unless its own disk or shutdown requires it.
- **Test:** `TestGatewayWritesWithoutARouteToThePreferredLeader`.
- **Cost:** one new call. While the fault lasts, the 5 s recur every 5 minutes.

## Two gateways moved the leadership in a cycle

- **Found by** an independent tester of the fix. With two gateways that each lacked another storage node, writes stalled for 5 s about every 15 s. None failed. It repeated in 1 of 6 runs, with 16 stalls in 100 s.
- **Cause:** a gateway asked the follower that had redirected it last, which could be the same one each time: the one that the other gateway lacked. The third node, which both reached, did not learn that the preferred leader was cut off, and returned the leadership to it.
- **Fix:** a gateway asks another follower than last time, if another has redirected it. Six runs of 70 s then had at most three stalls each, all in the first 21 s.
- **Test:** `TestRepeatedTakeoverAsksAnotherFollowerIfOneAnswers`.
- **Cost:** none. Those first stalls remain, and can recur every 5 minutes.

## With the peer health monitor

The monitor has replaced the takeover, and a verdict lasts as long as a gateway complains. In a simulation of 6 minutes, two gateways each lacked another storage node. Of 1,785 writes, one took 1 s, at the start, and no other over 100 ms.
`TestReplicaThatBothGatewaysReachTakesOver` covers the first 12 s. By reading, a key leader that resigns no longer hands over to a voter that a caller cannot reach, so that node does not lead again every 5 minutes.
