# KEY-14: a superseded replacement stopped receipts for good

- **Found by** an independent tester of the key service. key-6 failed while it replaced key-1, key-7 took over, and two other members were lost. Three of five ran, but no receipt came.
- **Cause:** after any supersession the outgoing member's approval stopped counting, because the failed node might hold a share. Nothing recorded whether it could, and nothing ended the exclusion.
- **Fix:** no epoch is built for an incoming member until a `GrantShare` command is committed and archived. A superseded member without that grant excludes nobody. One with it is listed as abandoned, and `node confirm --destroyed` ends the exclusion.
- **Rejected:** looking at committed epochs alone. An uncommitted epoch also gives the failed node a share; the Spin model has this as the planted bug `IGNORE_UNCOMMITTED_SHARE`.
- **Tests:** the two scenarios in the simulation's supersession_test.go. Spin checks three members with two replacements exhaustively. With five members, a bitstate search was stopped after 277 million states without a violation; the same search found the planted bug after 162 million.
- **Cost:** one more command and archive write for each replacement, from cluster version 4 on. A replacement that an earlier version superseded keeps the old rule.
