# KEY-15, second case: a brief lag removed a replaced voter too early

- **Found by** `TestMemberLosesADiskBeforeASuccessorHasCaughtUp`, once, on a loaded machine. The controller's leader saw the outgoing node as unreachable for 45 ms and removed it while the successor was down. The next fault left the controller with one of two voters, and the replacement never ended.
- **Cause:** a replaced voter was removed as soon as it lagged. 0.4.0 has the same rule for the key group.
- **Fix:** it stays a voter until a successor has caught up. Only then is it removed ahead of the promotion.
- **Test:** `TestReplacedVoterThatLagsStaysUntilItsSuccessorHasCaughtUp` in internal/keyservice.
- **Cost:** while both the replaced node and its approved successor are down, the successor must return or be replaced before another member is replaced. That already held while the replaced node was up.
