# The gateway lease as a policy

**Problem.** Without a key majority, every user got 503 after 30 s, and an uncached one only after a wait of 10 s. An operator should be able to choose
a lease of up to an hour. Every wait for a silent gateway then needs a bound on the leases that may still run, and that bound must survive elections and lost history.

## Keeping the bound through a recovery

| Option | Result |
|---|---|
| Grant an increase once the key archive has it | The first design. It fails for `--allow-gap`, `--allow-rollback`, a recovery from one mirror, and a rollback of all key nodes whose archive is then discarded. |
| Also assume an hour after those | Safe, but it delays receipts by 63 minutes in clusters that never used the policy. |
| Grant an increase after a seal round, which makes older archives unopenable | A round needs a new log entry, so a new kind in receipts, and with TPMs up to an hour. |
| Count the changes in the seal stores | The identity slot has 8 spare bits, which allow 255 changes. |
| Record the longest duration ever in the seal stores, in minutes | Chosen. A recovery needs a majority of the stores anyway. |

The price is that a cluster that once had a long lease waits that long after each recovery, even years later. The archive no longer gates a grant, so the state has no pending phase.

## What the work found

- **A stalled renewal could revive a dropped lease.** With a fixed duration a late reply was harmless, since the lease counts from the request. If the duration is raised during
  the stall, the reply grants an hour to a gateway that is no longer registered. `Table.RecordGrant` excludes that.
- **A member dates the revocation feed by its own view.** After a recovery that view may assume 30 s. A member whose store has a higher mark therefore reports no expired position.
- **A revocation of an access key reported success after 5 s** whatever the gateways did. It now waits like a suspension. The wait follows the event, because a caller that gives up,
  or has revoked its own key, would otherwise leave a revocation that is in force and in no log.
- A dead gateway with a long lease can hold back more than the 524,288 erasures that the leader loads. The others are removed from the tree, but get their fences only when that lease has ended.

## Failing fast without failing under delay

A fixed timeout of 1 s would stop all lookups on a link with a round trip of 500 ms, where one takes two round trips. So a lookup fails after 900 ms in which *no* batch was answered,
or after three times the shortest of the last three round trips. A mean was wrong here: the batches that span an outage made the next outage take 5 s to notice.
Renewals of the lease do not count as answers, because a long poll is answered without a majority.

A batch that is four mean round trips late, and at least 20 ms, is sent again on another connection through a new search for the leader. One batch in 20 may be.

## Proof

`test/model/gateway_lease.pml` holds and detects five planted bugs. The key service's simulation changes the duration under random faults, and has a scenario for each of those bugs.
The cluster simulation serves cached users for three minutes without a majority, and checks suspensions and revocations at a gateway that is cut off.
