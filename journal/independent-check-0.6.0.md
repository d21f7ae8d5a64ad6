# Independent check of 0.6.0

A model that had written none of the product wrote this check and this entry. **It found no lost write and no wrong answer.**

It ran the load and the rules of `test/promises` ([earlier runs](independent-check.md)), extended to the features of 0.6.0, against unchanged binaries. The extension has its own
request code and uses `test/harness` only for processes and links. It is not in this repository. All nodes shared 8 cores of one busy machine.

## Promises and counts

Run A used commit 36198394 and took 414 s. Run B used 52398c38 and took 436 s. Each has six scenarios with random seeds, and an erasure wave throughout.

| Promise | Evidence | A | B |
|---|---|---|---|
| Every reply is documented | Requests, without those of the rows from batches to quotas | 577,985 | 800,765 |
| | Of those, refused with `SlowDown` | 42,569 | 46,257 |
| P1, acknowledged writes survive | Acknowledged writes | 122,829 | 180,725 |
| | Object reads, all linearizable | 837,137 | 1,449,165 |
| P2, nothing after a receipt | Reads refused with 410 | 55,627 | 81,819 |
| | Erased users whose wrapped key `audit` found and could not open | 2,251 | 3,843 |
| P3, racing writes | Writes that raced an erasure | 10,648 | 16,756 |
| P4, no request is lost | Receipts verified | 91,781 | 116,543 |
| | Cancellations and holds, still in force at the end | 1,605 | 2,138 |
| P5, only ciphertext | Files searched | 6,730 | 9,177 |
| Suspension | Requests refused with 403 | 4,660 | 5,481 |
| `status` and `safe-to-stop` | Replies of `status` | 2,533 | 2,554 |
| A batch or rename is atomic, and applies once | Acknowledged batches | 17,366 | 22,873 |
| | Batches sent twice with one token | 7,131 | 9,442 |
| | States from listings and read batches | 29,840 | 36,945 |
| The change feed skips nothing | Device states at `has_more: false` | 55,927 | 70,706 |
| Changed users come at least once, and no erased one | Pairs of a write and one of four workers | 386,960 | 569,304 |
| A KMS ciphertext ends with the receipt | Calls refused after it | 7,301 | 10,821 |
| | Correct decryptions before it | 13,600 | 19,142 |
| A restore point is a state that existed, and has the recovery point | User states after a restore or rollback | 36 | 36 |
| Quotas hold, and usage is exact | Refused writes | 11,644 | 14,158 |
| | Listings and usage replies | 6,495 | 8,183 |
| Merged erasure requests keep their own results | Concurrent single requests, some beyond their key's quota | 2,412 | 3,370 |
| | Holds that won a race with such a request | 259 | 349 |
| Sign-ups survive the loss of all key data directories | Sign-ups amid repository outages | 676 | 2,414 |
| A receipt waits for the longest gateway lease | Partitions of a gateway | 1 | 1 |
| A deepening loses and revives no key | Faults that began during one | 2 | 3 |
| Pipelined requests keep their order and framing | Connections; half of them half-closed | 12,867 | 16,003 |

Six users each have a ledger. Batch *n* replaces two objects under a condition, renames a photo, adds log entry *n* and deletes entry *n* − 12. The digest of one object
therefore determines the whole expected state, and one rule checks listings, read batches, the feed and restore points. Plain PUTs and DELETEs run beside the batches.

A pipelined connection has up to eight PUTs and GETs of one key, sent whole or in fragments. Some bodies begin with a signed request, and some connections end inside a PUT. Neither may take effect.

## Faults

| Scenario | Faults |
|---|---|
| Mixed, 130 s | On the key leader and a storage node, often with a second key node and a gateway: kill, pause, two-way and one-way partitions, links to gateways cut, round trips of 100 to 600 ms with loss, CPU starvation, wipe, rollback. Also a kill of all nodes, a split with a kill, and a deepening. Then the loss of every storage disk under load, a restore, five rollbacks to restore points, and `audit`. |
| Overlapping, 50 s | Kills, pauses, partitions, delays and splits, without a wait for repair, also of majorities |
| Mirrors, 20 to 35 s | Repository outages; storage nodes paused, cut off, killed or wiped; key nodes killed. Then the loss of every key data directory, `key-service recover` under load, and `audit`. |
| Leases | A gateway with a lease of 45 s is cut off, the policy is shortened to 30 s, and the key leader is killed. |
| Overload, over HTTP and over HTTPS | 1,800 clients against gateways and storage nodes with one core each; a pause of all storage nodes, CPU starvation, a kill, and a gateway's restart. In B the HTTPS gateways had 1,100 file descriptors. |

## Planted violations

- `TestCheckerReportsBrokenAssumptions` copies the seal stores and rolls the whole cluster back. Both runs reported P1 to P5 and suspension for it.
- Each run changes its own record in 18 ways, such as half a batch, a skipped deletion, a lost page of changed users, a decryption after the receipt, or usage that is off by one byte. All 18 were reported.
- One binary had six planted bugs, and ran the overlapping scenario for 15 s:

| Planted bug | Violations |
|---|---|
| The change feed continues from the end of a pass, not from its start | 2,226 |
| A feed mark stands for the next log entry | 4 |
| A commit with several mutations ignores the quota | 265 |
| A read batch takes no snapshot | 1 |
| The unread body of a refused request is parsed as a request | 109 |
| Erasure requests merge across access keys, and a refused group counts as applied | 296 of P4 |

## Findings

No fault of the product was found. One observation remains: just after `key-service recover`, `status` can omit running gateways and key nodes.

In two of three early runs of the mirror scenario, the rule for `safe-to-stop` took that short list for the whole cluster, and reported 16 approvals that relied on the omitted nodes. `test/promises` has the same weakness, but none of its tests recovers the key service.
The extension now uses the longest list. Its first run also had three mistakes of its own: it misread KMS error codes, expected `existed` for unknown users, and left nine live users out of the count for `audit`.

## The repetition after the last fixes of losses

The unchanged check ran again on 55fa9b66, beside the full test suite. All 20 verdicts held, in 1,023,807 requests with 145,776 verified receipts.
[A run on 68 machines](faults-at-full-size.md) added power loss, a slow disk and an S3 repository, with the repository's own checker.

## Not covered

- Power loss: a killed process keeps the page cache. Full or failing disks, wrong clocks, TPMs, an S3 repository, and upgrades from 0.5.0.
- Versioning, multipart uploads, copies, expiry, temporary credentials and default quotas.
- The load balancer's reaction to `/readyz`, and every latency figure. Admission and peer health were checked only for right answers.
- A recovery while the repository stays unreachable or with fewer than two mirrors, returned replicas, and the fallbacks of P4 at hours 12 and 20.
- The feed of changed users across a restore, feeds with a prefix, and how fast a waiting request wakes.
- Fences stayed enabled, so only the time of the receipt shows that it waited for the lease. The tree that was deepened had about 1,400 users.
- `audit` was inconclusive for 441 users in A and 720 in B. In the first trial run, the count equalled that of the erased IDs that had never existed.
