# KEY-23: each election restarted the wait for a dead gateway

- **Found by** an independent tester of recorded histories. With one gateway killed and an election every 25 s, no receipt came.
- **Cause:** only the leader timed the lease of 31.5 s, from its own election.
- **Fix:** every renewal sent after a revocation has committed carries it, whoever leads. So each member dates the revocation feed, and reports the position that is older than a lease. The leader uses its own report or a majority's, for receipts and suspensions.
- **Test:** `TestFrequentElectionsDoNotProlongTheWaitForAPausedGateway` in the simulation, which also checks at each step that no gateway with a lease has the key of a user with a receipt.
- **Cost:** one field in a member's report. The wait still restarts while neither the leader nor a majority has been running for 31.5 s.
