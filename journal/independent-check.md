# Independent check of the promises

The other fault tests use the product's client and verifier, so a shared mistake would pass. `test/promises` was
written from the documents by someone who had not written the product ([usage](../docs/design/testing.md)).

## Method

- Each write to an object has a distinct body, and an object is deleted at most once. A read therefore names its write,
  and the zone test of Gibbons and Korach decides linearizability exactly, without a search. A listing counts as one
  read of each object.
- The receipt verifier follows `docs/reference/receipts.md` alone. It agreed with the published vectors at its first run, not
  counting those about JSON strictness and `require_tpm`, which it does not implement.
- It can fail: `TestCheckerReportsBrokenAssumptions` copies the seal stores, plants a Base64 body in a log and rolls the
  whole cluster back, and requires violations of all of P1 to P5. `TestObjectHistories` has ten invalid histories.
- It sends no conditional write, copy, multipart upload or versioned write, and uses no TPM.

## Runs of 0.1.0

All had load and an erasure wave throughout, and ended with the loss of every storage disk, a restore of the last and
of earlier backups, a second read of everything, and `inspect`. None found a violation.

| Run | Commit | Faults |
|---|---|---|
| A. `TestPromisesHoldUnderFaults` | 08d60a0 | The key leader, another key node and a storage node paused, cut off, killed, rolled back and wiped; a lost seal store; one gateway paused and one cut off past its lease; all killed |
| B. `dev`, 200 s | 08d60a0 | 77 kills or pauses of 1 to 11 random nodes, during 37 backups; then all data directories lost, and `key-service recover` on three hosts |
| C. 13 servers in 3 zones, S3 repository | 53f0654 | Power loss of one zone (twice) and of all servers (twice; once a zone was cut off before, and it and one other restarted first); two-way and one-way partitions; a zone paused past its lease; a zone with old disks, then one with empty disks |

| Promise | Evidence | A | B | C |
|---|---|---|---|---|
| | Requests recorded | 33,585 | 232,114 | 507,597 |
| P1, acknowledged writes survive | Acknowledged writes | 7,171 | 53,534 | 125,896 |
| | Object reads, all linearizable | 21,769 | 170,626 | 451,081 |
| P2, nothing after a receipt | Reads refused with 410 | 4,654 | 31,628 | 47,805 |
| | `audit` verdicts `erased`, of erased users | 387 of 387 | 366 of 2,092 | 2,534 of 2,534 |
| P3, racing writes | Writes that raced an erasure | 2,339 | 8,850 | 29,083 |
| | Later writes and sign-ups refused | 2,683 | 20,543 | 32,937 |
| P4, no request is lost | Requests, each with a valid, unchanging receipt | 387 | 2,092 | 2,534 |
| P5, only ciphertext | Files without the marker or the known ETag | 695 | 1,818 | 3,056 |

`audit` recovered all 68 live users in each run. B kept no old disks, so its other verdicts were `inconclusive`.
P4's 12-hour fallbacks were not reached; only the simulation covers them.

`INTERFACE.md` and the documents also promise commands, exit codes, JSON shapes, statuses, permissions, quotas, and
`dev`'s files. These were tried by hand, with bad input too; the departures are below.

## Runs of 0.2.0

The leader lease, pipelined epochs, the key database's write buffer, the tombstone filter and three caches came after those
runs. The load erased at most 15 users a second and rarely read a photo twice, so it would have missed most of them. It now has:

- **Purges** through the batch routes. Every receipt is verified, and erased batches are created again during and after the run.
  `audit` is asked for one user of each batch, and its total of recovered keys must not exceed the live users.
- **A rule for the time between the 202 and the receipt.** The gateway that sent the 202 must refuse the user, and so must any
  gateway that had never been asked for that user. Each purge sends such a request to every gateway at once.
- **One photo for each user,** downloaded three times in a row, between overwrites, a delete, the erasure and the restore.
  `TestRestoreReplacesCachedObjects` covers `restore --overwrite`, which the linearizability check cannot model.

All four runs used the product code of f87bc67, and none found a violation. All ended with `inspect`, and all but E with the restores above.

| Run | Faults |
|---|---|
| D. `TestPromisesHoldUnderFaults`, long | Those of A |
| E. `TestPromisesHoldAcrossKeyLeaderChanges`, long | The key leader cut off together with a gateway, paused and killed, ten times each |
| F. One machine, S3 repository, 300 s | 63 kills or pauses: 37 of the key leader, and 26 of 1 to 11 random nodes |
| G. 14 servers in 3 zones, S3 repository, 350 s | Power loss of one zone (twice) and of all servers (four times; once after a partition, and once with about 67,000 erasures pending); the key leader killed and paused twice each; key nodes limited to 80 Mbit/s for 55 s; two-way and one-way partitions, one past the gateway's lease; a zone with old disks, then one with empty disks |

| Promise | Evidence | D | E | F | G |
|---|---|---|---|---|---|
| | Requests recorded | 65,838 | 82,442 | 649,755 | 456,882 |
| P1 | Acknowledged writes | 12,110 | 19,462 | 151,320 | 96,638 |
| | Object reads, all linearizable | 37,720 | 60,098 | 571,633 | 356,351 |
| | Third and later downloads of a photo by one gateway | 1,420 | 2,416 | 7,538 | 4,535 |
| P2 | Reads refused with 410 | 12,223 | 13,922 | 74,395 | 50,010 |
| | Keys that `audit` recovered, equal to the live users | 18,068 | 18,068 | 18,068 | 10,868 |
| | Verdicts `erased`, of erased users named; the others were `inconclusive` | 990 of 990 | 405 of 1,344 | 773 of 4,170 | 1,845 of 3,325 |
| P3 | Writes that raced an erasure | 3,132 | 3,314 | 25,208 | 23,485 |
| | Sign-ups of purged users, all refused | 1,052,000 | 819,000 | 4,659,000 | 2,020,800 |
| P4 | Purged users, each with a valid, unchanging receipt | 474,000 | 635,000 | 2,018,000 | 943,200 |
| P5 | Files without the marker or the known ETag | 2,019 | 789 | 2,753 | 3,538 |
| After a 202 | Refusals by a gateway without the key | 950 | 1,363 | 4,020 | 3,243 |
| | Refusals by the gateway that sent it | 4,081 | 2,777 | 16,909 | 16,488 |

No metric shows whether the limited links of G made the leader pace its epochs. No run had clock skew.

Planted bugs showed whether the additions can fail:

| Planted bug | Result |
|---|---|
| The tombstone filter is empty after a restart | Violations of P1 to P4 |
| An isolated leader steps down late | None, rightly: the lease alone suffices |
| The same, with a leader lease of one minute | 10 reads served after a 202, in each of two runs |

The first versions of E missed the last one. The successor erased only users that it had created itself, and the deposed leader
confirms its leadership before it calls a user unknown. Batches now wait in a queue before their erasure. E also cuts the successor
off from the storage nodes, whose fences would hide a stale key, and the other gateways off from the deposed leader.

### Repeated after the fixes to draining and admission

D and E ran again on 1e7e750, as did H: 11 servers in 3 zones for 330 s. In H the key leader was killed and paused, the network was
partitioned in both ways, one zone lost power three times (returning intact, old and empty), and all servers lost power twice. None found a violation.

| Promise | Evidence | D | E | H |
|---|---|---|---|---|
| P1 | Acknowledged writes | 12,025 | 26,469 | 36,837 |
| P2 | Reads refused with 410 | 12,220 | 19,442 | 29,361 |
| | Verdicts `erased`; the others were `inconclusive` | 1,031 of 1,031 | 1,376 of 1,883 | 2,162 of 2,570 |
| P3 | Writes that raced an erasure | 3,036 | 4,492 | 10,122 |
| P4 | Purged users with a valid receipt | 498,000 | 907,000 | 463,200 |
| P5 | Files without user data | 2,124 | 1,206 | 2,921 |

The `inspect` of H omitted most copies of key nodes taken after the power losses. No run has enough clients to cause an overload.

### Repeated after the fixes to key node replacement

D and E ran again on 0971f78, as did I: 11 servers of one core in 3 zones for 537 s, with the faults of H, a paused zone, and these:

- Nine starts of a key node on an empty data directory and seal store, with the originals back after 0.3 to 2 s. The leader had admitted the empty node in four.
- Three replacements of the running key leader. Between approval and promotion, another key node lost its data directory in the first and
  its power in the second. In the third all servers lost power, and it finished while one zone was still down.

None found a violation, and every member was healthy again after each of these faults. Run I ended with the loss of every storage disk,
a restore of three backups, and `inspect` of all files.

| Promise | Evidence | D | E | I |
|---|---|---|---|---|
| P1 | Acknowledged writes | 11,224 | 24,892 | 59,721 |
| | Object reads, all linearizable | 36,873 | 80,100 | 187,623 |
| P2 | Reads refused with 410 | 8,175 | 15,241 | 63,998 |
| | Keys that `audit` recovered, equal to the live users | 18,068 | 18,068 | 3,668 |
| | Verdicts `erased`; the others were `inconclusive` | 711 of 717 | 1,434 of 1,434 | 5,098 of 5,657 |
| P3 | Writes that raced an erasure | 2,514 | 3,920 | 14,104 |
| P4 | Purged users with a valid receipt | 364,000 | 715,000 | 554,000 |
| P5 | Files without user data | 1,544 | 1,541 | 2,724 |

In I, the key leader's core was saturated. It lost its leadership twice with no fault of its own injected, and `status` showed running members
as unreachable for seconds. After the power loss of the third replacement, the root opened 25 s after the restart; the successor's snapshot
took the last 10 s. `audit` recovered three roots, and no erased user's key. None of these was traced further.

No run overloaded a gateway. Every node of I had all key addresses in `--join`, so it does not show that the recorded peers suffice.

### Repeated after the new compaction scheduler

Run J used 76454c8: 11 servers of one core in 3 zones for 330 s, with the faults of H and a killed storage node and gateway. It ended
like I, and found no violation.

| Promise | Evidence | J |
|---|---|---|
| P1 | Acknowledged writes | 53,882 |
| | Object reads, all linearizable | 172,350 |
| P2 | Reads refused with 410 | 54,532 |
| | Keys that `audit` recovered, equal to the live users | 3,668 |
| | Verdicts `erased`; the others were `inconclusive` | 4,236 of 4,450 |
| P3 | Writes that raced an erasure | 12,440 |
| P4 | Purged users with a valid receipt | 438,200 |
| P5 | Files without user data | 3,181 |

The manifests of every key and storage node record compactions. `audit` listed one damaged file, the unfinished output of a compaction
in a copy of a paused key node; later copies held the complete table. D and E were not repeated, and J had no full disk, the fault that the scheduler is for.

## Runs of 0.3.0

This release moved the log and packs to the page cache and photos to blob volumes, and added splits, schedules and holds. The load gained:

- **Scheduled erasures,** due after 3 s. A third are cancelled and a third held. Such a user counts as live, so any 410 is a violation, and the
  final read requires the state and the version that was overwritten during the hold.
- **`--uploaders`,** which add photos that nothing overwrites or caches before the final read. All runs but K had them.
- **A rule for lost chunks.** They appear as 503 without end, which was reported only as a timeout and as missing receipts. M and N had the rule.

Each run used a new cluster of 11 virtual servers of 2 cores in 3 zones: 5 key nodes, 4 storage nodes with two blob directories each, and
2 gateways, started by `deploy/scripts`. Backups and the key archive went to an S3 repository that had no faults. A power loss killed a server's
processes and dropped its unsynced writes. `partition split` ran every few seconds. All runs together took 15.5 core-hours.

| Run | Commit | Power losses | Other faults and load |
|---|---|---|---|
| K, 200 s | 2796d02 | 7 of one node, 4 of a zone, 4 of all key nodes | 3 partitions, 4 pauses, 9 backups |
| L, 265 s | d29d8bc | 6 of all storage nodes, 6 of all key nodes, 3 of all nodes, 1 of two zones while the third was cut off | Some within a second of a start, a few seconds after a kill, or on disks limited to 300 or 400 operations a second; twice only two zones returned for 20 s |
| M, 235 s | 1a5590a | 3 of one node, 1 of two zones, 9 of all storage nodes, 1 of all key nodes, 2 of both | A partition, a pause, and a repair delay of 4 s, so that replicas moved. `bench` added 122,684 writes of 8 to 60 KiB, so that segments were recycled and packs written; its own checks passed. |
| N, 170 s | dc53503 | 5 of all key and storage nodes during the cluster's first start; then 8 of one node, 7 of all storage nodes, 8 of all key nodes | 8 pauses, a drain, 7 backups |

None found a violation, and each cluster became healthy with no other action than restarting its processes. L, M and N passed a `reread`, that of M after a
restart of the gateways and that of N after one more power loss of all nodes. `damage list` found nothing after M and N.

| Promise | Evidence | K | L | M | N |
|---|---|---|---|---|---|
| | Requests recorded | 272,335 | 212,555 | 263,997 | 185,598 |
| | Splits acknowledged | 47 | 36 | 39 | 37 |
| P1 | Acknowledged writes | 75,188 | 51,164 | 70,875 | 56,156 |
| | Object reads, all linearizable | 251,006 | 143,349 | 216,126 | 167,872 |
| | Versions that a hold kept | 319 | 176 | 323 | 185 |
| P2 | Reads refused with 410 | 31,295 | 19,370 | 29,073 | 20,911 |
| | Keys that `audit` recovered, equal to the live users | 1,912 | 1,603 | not run | 1,639 |
| | Verdicts `erased`; the others were `inconclusive` | 2,439 of 2,925 | 843 of 2,144 | not run | 1,811 of 2,086 |
| P3 | Writes that raced an erasure | 11,989 | 10,061 | 11,462 | 7,086 |
| P4 | Purged users with a valid receipt | 123,300 | 93,100 | 124,000 | 89,500 |
| | Acknowledged cancellations, all still in force | 332 | 165 | 298 | 193 |
| | Acknowledged holds, all still in force | 319 | 177 | 324 | 185 |
| P5 | Files without user data | 739 | 595 | not run | 641 |

L acknowledged no write for 11 s after one restart of all nodes, although the gateway had its key lease within 2 s. The checker's clients were all waiting on connections to
the gateways' previous processes, and those requests failed 15 s after they were sent, which is Go's TCP keep-alive period.

Three private builds showed whether a missing sync is noticed:

| Planted bug | Result |
|---|---|
| The log does not sync its batches | The check fails. Every key node and every node with partitions was behind its witnessed position, and the cluster served nothing after the key nodes' power loss. |
| A volume's appends are buffered and not synced | The check fails. After one power loss, acknowledged photos got 503 until the final read timed out; its 48 clients were stuck on them. |
| A volume's appends are direct and not synced | **Not noticed** in 6 power losses of all storage nodes, 3 of them with uploaders. |

The last bug escapes because these power losses keep direct writes. Probably other syncs on the same filesystem also committed the files' sizes. The runs therefore
say nothing about that sync on a disk with a volatile cache; only the simulated power losses of `internal/storage/blob` address it. They also had no torn
blocks, no blob directory on a filesystem of its own, no TPM or systemd, no restore, no hold release and no power loss of the repository.

## Runs of 0.4.0

This release redesigned read confirmation, listings, reclamation and expiry, and added suspensions. The checker gained:

- **Reads after each write, from every gateway,** which do not wait for earlier replies. A client that blocks on a deposed leader would otherwise stop probing it.
- **Conditional puts.** An acknowledged one counts as a read of the value that it replaced, and no two may replace the same value.
- **Paged listings that must be snapshots.** Each listed value has an earliest and a latest time at which it can have been current, and the intervals of one page must overlap.
- **Suspensions, hold releases,** and a 7-day expiry rule for a third of the users.
- **Health reports.** It polls `/healthz` to learn of outages, and compares `status` and `safe-to-stop` with them. It does not see a node that runs but lags, so it missed
  that `safe-to-stop` counted a key node that was still restoring a snapshot, which the run with 40 million users showed.

Run O is the sum of the ten local tests under load, on the product code of 6ea8846. Run P used 1f2a271 on 11 servers, with power losses of one zone, two zones and
all storage and key nodes, two-way and one-way partitions, a split, and clocks 20 days ahead on a key node and a record node. Neither found a violation.

| Promise | Evidence | O | P |
|---|---|---|---|
| P1 | Acknowledged writes | 188,112 | 59,257 |
| | Object reads, all linearizable | 1,419,004 | 338,107 |
| | Listing pages that were snapshots | 50,920 | |
| | Conditional puts that alone replaced their value | 15,578 | |
| | Checks of a version that a hold kept | 890 | |
| P2 | Reads refused with 410 | 95,984 | 24,575 |
| | Verdicts `erased`; none was `inconclusive` | 7,482 | not run |
| P3 | Writes that raced an erasure | 19,563 | 6,337 |
| P4 | Receipts verified, singly and in purges | 46,645 | 141,812 |
| | Scheduled erasures with a receipt, none early | 1,477 | |
| P5 | Files without user data | 8,250 | not run |
| Suspension | Requests refused with 403 | 7,304 | |
| Health | Replies of `status` | 2,698 | 1,110 |
| | Failed nodes that they showed as down | 360 | |
| | Approvals by `safe-to-stop`; refusals that an outage made necessary | 1,559; 139 | |

An empty cell was not noted. The `reread` of P ran without a restart of the gateways. One of its backups failed, because the repository refused the signature of the node that was ahead.

### Planted bugs

| Bug | Result |
|---|---|
| A leader confirms reads without its followers | 353 violations of P1 |
| A suspension is acknowledged without waiting for the gateways | 228 violations |
| `safe-to-stop` uses contacts from before its start | 1 violation |

### Faults in the product

| Fault | Fix | Test |
|---|---|---|
| A partition leader whose clock was 20 days ahead deleted objects with a 7-day rule: 604 violations of P1. At 400 days it deleted nothing, because it took the certificates for expired. | The time must have passed on the controller's clock too. A gateway with a wrong clock applies no default rules; no loss was seen without that guard. | `TestPromisesHoldUnderClockSkew` |
| A key leader 400 days ahead kept leading, but reached no storage node, so no receipt was issued for 2 minutes. | A key node 15 minutes from the majority hands over both leaderships. | The same |
| Until that handover, requests got the wrong time, so their receipts looked 400 days late. | Such a leader uses the majority's time. | The same |
| A leader whose disk filled just after its start refused a write, because it had no report of its peers' disks. | It waits 3 s for a successor. | `TestFullLeaderRefusesNoWriteBeforeItsPeersHaveReported` |

The controller's own clock was not enough: with a storage leader's it deleted early in the seconds before the handover (`TestMinorityOfKeyNodeClocksAheadDeletesNoObject`).
We had guessed that a majority's time needs a new message. The key leader already computes it, and the controller already polls its status, so the controller now relays that time.
It continues on monotonic clocks, and so follows a step of a majority's clocks up to 1.5 s late. A storage node that has never received it deletes nothing.

A gateway that is ahead of that time cannot tell which side is wrong. Listing at the cluster time would show expired objects if the key nodes are behind, so it still refuses, but only where rules apply.

### Wrong guesses in the tests

- An empty directory in place of a blob directory is no unmounted disk. It is a new disk, takes uploads, and removing it on all nodes lost them, as `status` said. The test now uses real mounts.
- A key node whose data disk hangs still has its share, so `status` rightly counts it.
- Skewing two key nodes 140 ms after resetting two others started an erasure 3 s early: the leader still had four reports of clocks that were ahead. The test now waits for new reports.
- 3,000 clients that each wait for their reply got no `SlowDown` from gateways with one core in 2 minutes, at a p99 of 620 ms. The test also pauses the storage nodes.
- Applying default rules makes a gateway cache keys that no client asked for, so it may serve a user between the 202 and the receipt.

### The long fault run

Nine clusters that kept every object needed over 40 GB. Deleting old prefixes one at a time fell behind the writes, and the backup test alone reached 5.9 GB.
The run now deletes concurrently, and gives each round of the backup test its own cluster.

**No long run on one machine has reached its end.** With three clusters at a time, that of 50031df was stopped at 8.3 GB after 27 minutes, so the limit is now two.
`TestLostDisks` and one case of `TestSplitsDuringFaults` failed in it: within 10 s of each other, both exceeded 2 minutes for a repair while the machine's load average was 530.
The partitions were still moving; whether the volumes were is unknown. A second run of these two had no timeout in 78 faults, but was stopped at 8.2 GB before either history check ended.
The long forms of `TestMixedFaultsWhileReplicasMove`, `TestBackupsDuringFaults`,
`TestCheckerCatchesMutatedBinary` and `TestKeyLeaderIsIsolatedAcrossErasure` did not finish in those runs.

### The strict long run

At 6f889d7, each of the 36 tests and subtests ran once with `SHREDSTORE_UNBOUNDED_DISK=1` and a random seed, on its own virtual machine with 4 cores and
25 GB of free disk. `TestFullDisks` had 8 cores, and keeps its data in memory. Processor speeds can differ between the machines by a factor of 2. Disk usage was sampled every second.

| Test | Result | Random faults | Requests checked | Seconds | Peak disk, GB |
|---|---|---|---|---|---|
| `TestLostDisks` | **Failed** | 36 of 40 | none | 1,200 | 17.6 |
| `TestBackupsDuringFaults` | Passed | 40 | 1,178,646 | 1,174 | 12.0 |
| `TestMixedFaultsWhileReplicasMove`, partitions | Passed | 40 | 1,849,193 | 919 | 10.6 |
| `TestMixedFaultsWhileReplicasMove`, crashes | Passed | 40 | 1,209,954 | 483 | 6.8 |
| `TestSplitsDuringFaults`, partitions | Passed | 40 | 652,878 | 666 | 3.3 |
| `TestSplitsDuringFaults`, crashes | Passed | 32 | 352,160 | 259 | 2.0 |
| `TestDiskErrors` | Passed | 48 | 656,984 | 584 | 3.4 |
| `TestProcessFaults` | Passed | 40 | 616,788 | 350 | 3.3 |
| `TestNetworkFaults` | Passed | 48 | 447,078 | 346 | 2.4 |
| `TestFaultsWhileStorageNodesBatchInRounds` | Passed | 36 | 546,455 | 279 | 3.6 |
| `TestCancellationsAndHoldsRaceTheStartOfErasures` | Passed | 36 | 445,238 | 234 | 3.1 |
| `TestFullDisks` | Passed | 24 | 668,405 | 215 | 0.3 |
| `TestSealStoreFaults` | Passed | 16 | 277,034 | 134 | 1.8 |
| The other 23 | Passed | | 800,881 | 5 to 116 | up to 1.7 |

`TestLostDisks` (seed 3395887163) timed out 2 minutes after a storage node was wiped. Of 96 volumes with 4.5 GB, 10 were still under-replicated: 4 moving and 6 queued.
None was lost or unavailable, and 7 GB of disk were free. The repair after the previous wipe took 81 s. The likely cause is the known growth: the load keeps writing during
each repair, so each repair lengthens the next. What limits the repair rate was not measured. The test was neither changed nor repeated, and the failure is open.

Run Q of the checker used the same commit: 5 key nodes, 4 storage nodes and 2 gateways on 10 servers of 2 cores in 3 zones, for 300 s with 7 backups. It had one one-way and two two-way partitions,
and power losses of one server, two servers, one zone, all key nodes, all storage nodes (twice, once during a partition) and all servers. It found no violation in 256,864 requests:
57,133 acknowledged writes, 359,864 object reads, 30,070 reads refused with 410, 7,262 writes that raced an erasure, 176,153 verified receipts and 1,353 replies of `status`.
It had no `reread` and no `inspect`.

## Findings up to 0.3.0

| Found by | Fault | Fix | Test |
|---|---|---|---|
| The first run of A | `restore --all` failed on a cluster that had been in use. A fence batch carried the old group's log index, so the re-created partition refused it for 10 s, and the restore did not retry. | Such a batch fails at once, and fences are repeated. A then passed unchanged. | `TestRestoreRepeatsFencesAfterTransientErrors` |
| Use | `POST erasures?dry_run=true` erased the user. | Admin routes refuse unknown parameters (and accept a byte order mark). | `TestErasureWithUnknownQueryParameterChangesNothing` |
| Use | A second storage node with a running node's name and an empty disk evicted it. An unedited `storage.env` would cause that. | It is refused. | `TestStorageNodeWithNameOfRunningNodeIsRefused` |
| Use | `dev` wrote `cluster.json` when other processes held its ports and answered its probes. | It checks the ports first. | `TestDevRefusesPortsOfRunningCluster` |
| Use | `dev` replaced a user's own `env` and deleted their `cluster.json`. | It refuses the directory. | `TestDevKeepsForeignFiles` |
| Use | Closing the terminal left `cluster.json` behind. | SIGHUP stops `dev` cleanly. | `TestDevStopsCleanlyWhenTerminalCloses` |
| A caveat | `key-service recover` reset the retention to 35 days, so the next prune would delete older backups. | Nothing expires until the retention is set again. | `TestRecoveredControllerKeepsBackupsUntilRetentionIsSet` |
| A caveat | A storage node without the repository's mount would back up to its own disk, and the backup would be complete. | The controller reads each layer's index first. | `TestBackupFailsIfRepositoryIsNotShared` |
| A caveat | After `verify` had reported damage, later backups still depended on the damaged file. | The next backup is full. | `TestBackupAfterReportOfDamageIsIntact` |
| A caveat | Pruning could delete another cluster's backups. | It refuses a shared repository. | `TestPruneKeepsBackupsOfAnotherCluster` |
| Reading | One wrong clock, or a long outage, would expire every backup but the newest. | A retention period's number is always kept. | `TestPruneAfterClockJumpKeepsOneRetentionPeriod` |
| A caveat | Only the systemd unit disabled core dumps. | Each node does. | `TestNodesDisableCoreDumps` |
| Reading | A negative `--upload-expiry` would expire every upload at once. | It is a usage error. | `TestGatewayRefusesNegativeLimits` |
| Reading, for 0.2.0 | `audit` silently skipped the `.flush` tables that a crash leaves in a key database. G's files had 20. | It reads them, and lists an incomplete one as damaged. | `TestAuditReadsTablesOfInterruptedFlush` |
| `status` during M | It showed `blocked by: cosignatures of` and no name once every member had cosigned. | It names the end of the seal round. | `TestFullyCosignedRoundNamesItsBlocker` |

## Left as it is

- Nothing scheduled `backup verify`, so damage that kept a file's size went unnoticed. It was [fixed later](backups.md#scheduled-verification).
- Outside the systemd unit, the operator must disable swap. Join tokens cannot be revoked.
- `DELETE /BUCKET/`, which is also a DeleteObject with an empty key, is DeleteBucket. It needs the `erase`
  permission and an empty bucket.
- A repeated member of an admin request's JSON keeps its last value. The reply lists the users that were affected.
- Admin conflicts have the S3 code `ConditionalRequestConflict`.
- `audit` gets nothing from a key table without its footer. The Raft log or the older tables still hold the records of an unfinished flush or compaction.

## Summary of the long fault run

`SHREDSTORE_LONG_TESTS=1 SHREDSTORE_UNBOUNDED_DISK=1 go test -timeout 3h ./test/faults` is the strict mode of the fault tests.
At commit 6f889d7, each of its 36 tests and subtests ran once on a virtual machine of its own, with 4 cores (8 for `TestFullDisks`).

| Result | Tests | Detail |
|---|---|---|
| Passed | 35 | 440 random faults; 9.7 million requests checked |
| **Failed** | `TestLostDisks`, seed 3395887163 | In fault 36 of 40, the repair of a wiped storage node with 4.5 GB of volumes exceeded the timeout of 2 minutes. `status` showed no lost or unavailable volume. The history was not checked. |

The durations add up to 126 minutes, and the longest is 20 minutes. Disk usage peaked at 17.6 GB in `TestLostDisks` and 12.0 GB in `TestBackupsDuringFaults`.
One machine therefore needs at least 18 GB with `-parallel 1`, and about 30 GB if those two run at once; a `TestLostDisks` that reaches its end needs more.

With the current repair, that seed passed twice on 4 cores that other jobs shared, with 1.4 million requests checked each time. A wiped node with about 2 GB was repaired in 23 to 34 s, and the disk usage peaked at 9.1 GB.
A faster machine stores more within the same faults, while the timeout stays at 2 minutes. On 32 cores the test needs over 40 GB, and [no run has finished](DISK-20-slow-repair.md#runs).

At the same commit, the checker found no violation in 256,864 requests to 10 servers, during 5 minutes with 7 power losses and 3 network partitions.
`reread` and `inspect` were not run.
