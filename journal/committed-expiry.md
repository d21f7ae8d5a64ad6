# Expiry is a committed deletion

## Problem

Up to 0.5.0 a version vanished at its stored time, and the 404 left no trace. Every later change of its tags, its rules or a clock had to agree on whether that time had passed.
About twenty patches made them agree: rule histories, replaced rules, change times, commit deadlines, a leader that rewrote batches, repeated reads and listings. Each left a narrower race:
[OBJECT-30](OBJECT-30-late-rule-removal.md), [39](OBJECT-39-late-tag-change.md), [54](OBJECT-54-cut-off-gateway-misses-default.md), [58](OBJECT-58-short-lived-default.md) and
[RESTORE-42](RESTORE-42-backup-before-sweep.md). A new default rule also skipped objects without a stored time until its sweep arrived.

## Decision

A version exists until a log entry deletes it. A request that finds a due version commits that entry, on the condition that the record, the config and the defaults are those that it evaluated.
Outdated rules and slow clocks then only delay an expiry. The package comment of `internal/gateway/lifecycle` has the steps.

| Question | Option | Outcome |
|---|---|---|
| Who frees a versioned object that nobody reads | A daily sweep of all users writes the markers | Rejected on paper: it decrypts every summary each day, whether or not anything is due. |
| | The leader drops the value, and deletes the record once no older version exists | Chosen. A condition on the noncurrent prefix replaces the marker's time, which had to follow the times of all older versions. |
| What an expiry writes with versioning | A flag that makes the implicit marker final | Rejected: it copies no value, but keeps two versions in one record for every read, listing and write. |
| | A demotion and a real marker | Chosen. The marker has the ID and date that 0.5.0 gave the implicit one. |
| How a removed default stops | The gateway confirms its defaults before each expiry | Rejected: the commit can arrive after the removal. It serves below cluster version 5. |
| | Partitions refuse an older generation | Rejected: a re-created partition has none, and would accept any. |
| | Partitions require their own generation | Chosen. After a refusal the gateway asks the controller, and updates itself or the partition. |
| When `bucket-defaults set` waits for partitions | Always | Rejected: adding a rule, or changing only CORS, would fail while one partition is down. RESTORE-42's script does that. |
| | If the change may spare a version | Chosen. A flag in the defaults makes a repeated request wait too. |
| A due version that nothing has read when its rule is removed | It survives | Chosen for the defaults. |
| | A pass expires it first | Chosen for a bucket's rules and versioning, within 5 s. A client that sends one request at a time sees what it saw in 0.5.0. |
| What 0.5.0 has hidden | Freeze the histories at the upgrade | Rejected: no node knows that moment. |
| | Freeze each at its first change at version 5 | Chosen. It holds however late the sweep runs. |

## Wrong guesses

- The due time and the date of the marker were first one value. A rule with a past date gives the time of the write, which the lower bound of the cluster time has not reached when the next read arrives. They are separate.
- The first guard for missing replicas kept every retained record with chunks, also those of a released hold. `TestRecoveryReappliesTheHoldsAndReleasesThatTheSurvivorMissed` failed. Such records now have a flag.
- They then appeared in `hold export` of a user who was not held. Scans return them only during a hold.
- Reading an expired object with versioning now needs room for a put, so a full disk would have failed reads and listings. The version stayed instead, even one whose value had been dropped, and its GET panicked. Such a request now gets 503.
- Below cluster version 5 the marker of an expiry had no hint, so it later counted as a client's and stayed. It now has `SourceFixed` without a time, which 0.5.0 accepts.
- The repeated read after a newer config looked unnecessary. Without it, a record that was read before a pass and judged after it counts as never expiring, once. One repeat remains.
- A version that was due when it was written first waited for the next read. It then survived the removal of a default, although its PUT had announced a past time, and `TestBucketDefaults` failed once. Such a write now expires it.
- Moving a version whose value had been dropped lost that flag, because the code took only a passed time of 0.5.0 for final.
- A restore just after a step of all clocks counted its 7 days from the old cluster time (seed 207 of the model test, also on 0.5.0). It now takes the later of that and the node's clock.

## Evidence

| Check | Before | After |
|---|---|---|
| `TestRescueAndExpiryOfAnObjectHaveOneOrder` (simulation) | 7 of 36 objects came back with the first seed | Passes with 20 seeds |
| `TestNewDefaultAppliesToReadsAndStandsForAnIsolatedGateway` | Fails on 0.5.0 | Passes |
| `TestCorrectedDefaultExpiresNothingThroughAnIsolatedGateway` | Loses the object without the partition's check | Passes |
| `TestUpgradeKeepsHiddenObjectsExpired` | An object comes back without `expiry/legacy` | Passes |
| The five scripts of the known issues, and two runs with 1 s of skew | | Each passed once, unchanged |

**The rejected history.** A checker had seen 412 for a conditional PUT while DeleteBucketLifecycle uncovered a default with a past date. In 0.5.0 the defaults did not apply to a version without a stored time, so the
bucket's objects expired one by one as its pass reached them. `TestUncoveredDefaultAppliesToAllObjectsAtOnce` got that 412 in both of its runs on 0.5.0, and passes now. The second rejected history was not kept.
The other way to a 412 after a 404 was OBJECT-54. Neither remains, because a 404 follows a committed deletion, and the condition reads the same log.

**Markers that 0.5.0 kept.** In 400 random buckets, an independent tester found seven with a marker that only 0.5.0 kept. Each followed a PutObjectTagging that had been refused with 405, and no version was left below it.
A refused request changes no version, so the removal is what the manual states.

## Cost

Outside tests, the two commits added 2,450 lines and deleted 2,049. About 650 of the remaining lines serve only 0.5.0, and about 300 are the pure package.
The estimate had been 450 added and 1,400 deleted: it left out the histories and the leader's amendments, which must stay for one release.

A plain GET reads no clock and has no loop over times. A plain PUT that no rule selects evaluates nothing, and its leader inspects no expiry. Their throughput was not measured.

Three alternating runs with 100,000 versions, at a load average of 30 to 50, in seconds:

| Operation | Before | After |
|---|---|---|
| A rule for all versions | 2.6, 2.3, 2.9 | 2.5, 2.8, 2.4 |
| Removing it, which now has a pass before it | 1.9, 1.9, 3.1 | 2.4, 3.6, 2.4 |
| A tag rule | 1.0, 1.1, 1.3 | 1.4, 1.1, 1.1 |
| First usage request | 0.23, 0.34, 0.33 | 0.55, 0.59, 0.31 |
| Sweep of 20,000 users | 1.8, 2.3, 2.0 | 2.0, 2.1, 1.8 |

## Limits

- If a recovery loses a change of the defaults that a partition has, the next refused expiry starts a new generation with the recovered rules. No test covers that.
- Below cluster version 5 an expiry retains nothing for missing replicas, and 0.5.0 gateways still have their races.

## Speed of rule changes

`go test ./test/gateway -run none -bench 'Operations/expiring|DefaultRules' -benchtime 1x`, with versions of 1 KiB, on a 32-core EPYC that other work overloaded (load average 30 to 50). The figures are the worst of three runs.

| Operation on one user | 10 versions | 100,000 versions |
|---|---|---|
| A rule change that affects every version | 8 ms | 2.8 s |
| A rule change that affects none | 4 ms | 0.65 s |
| A tag rule, which reads every version | 6 ms | 1.4 s |

One pass of a new default rule over users with 10 objects each takes 0.2 s for 10 users and 2.1 s for 20,000. At that rate, 40 million such users take a little over an hour.
