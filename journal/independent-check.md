# Independent check of the promises

The other fault tests use the product's client and verifier, so a shared mistake would pass. `test/promises` was
written from the documents by someone who had not written the product ([usage](../docs/independent-check.md)).

## Method

- Each write to an object has a distinct body, and an object is deleted at most once. A read therefore names its write,
  and the zone test of Gibbons and Korach decides linearizability exactly, without a search. A listing counts as one
  read of each object.
- The receipt verifier follows `docs/receipts.md` alone. It agreed with the published vectors at its first run, not
  counting those about JSON strictness and `require_tpm`, which it does not implement.
- It can fail: `TestCheckerReportsBrokenAssumptions` copies the seal stores, plants a Base64 body in a log and rolls the
  whole cluster back, and requires violations of all of P1 to P5. `TestObjectHistories` has ten invalid histories.
- It sends no conditional write, copy, multipart upload or versioned write, and uses no TPM.

## Runs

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

## Findings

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

## Left as it is

- Nothing scheduled `backup verify`, so damage that kept a file's size went unnoticed. It was [fixed later](backups.md#scheduled-verification).
- Outside the systemd unit, the operator must disable swap. Join tokens cannot be revoked.
- `DELETE /BUCKET/`, which is also a DeleteObject with an empty key, is DeleteBucket. It needs the `erase`
  permission and an empty bucket.
- A repeated member of an admin request's JSON keeps its last value. The reply lists the users that were affected.
- Admin conflicts have the S3 code `ConditionalRequestConflict`.
