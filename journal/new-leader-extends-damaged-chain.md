# A new leader extended a damaged chain

**Found by** an independent tester of the continuous backup, before the release. With 3 nodes, 24 partitions and 100 rounds, an early bundle was deleted and the nodes restarted. 92 s later `status` was healthy, but `restore latest` could not fill 3 partitions.

**Cause.** Since [the fix for full size](recovery-point-at-full-size.md), a new leader read only the last delta. The background check then needed 25 s for each chain, and each range of the bundle had to find the loss itself.

**Fix.**

- A new leader checks every description of a chain with up to one burst of checks in deltas: 256 with up to 4 nodes, which is more than the hour between rollups, and 28 with 36 nodes. It still reads no catalog.
- When a check finds that a whole bundle is lost, the node's next round replaces all its chains that need the bundle. A wrong checksum concerns only its own range.

The tester's script then passed in two runs of two. A lower price for small reads was rejected without a trial, because a bucket charges for each request.

**Tests.** `TestNewLeaderReplacesAShortChainThatHasALostBundle` and `TestOneCheckReplacesAllChainsOfALostBundle` failed before. `TestNewLeaderChecksOnlyAShortChain` holds the bound.

**Cost.** A change of leader reads those descriptions, outside the rate of the checks. Nodes do not share lost bundles. A longer chain, and a flipped bit outside the descriptions, still wait for the background check.
