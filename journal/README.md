# Design journal

Each entry records one decision: the problem, the options with their numbers, and the failures. Figures are those of the time; [docs](../docs) describes the current product.

## Erasure and the key service

- [Key tree layout](key-tree.md)
- [Rotation per erasure or in batches, and the fan-out](rotation-batching.md)
- [The cost and rate of removals](removal-cost.md)
- [Creations built on the epochs in flight](pipelined-creations.md)
- [Bounding the backlog of erasures](erasure-backlog.md)
- [Seal rounds: rejected shortcuts, and rules that the first protocol lacked](seal-rounds.md)
- [Model-checking seal rounds and replacement](seal-round-model.md)
- [Seal store layout](seal-store-layout.md)
- [Wrong mounts and vanishing seal stores](seal-store-mounts.md)
- [Guards that survive a restart and a recovery](durable-guards.md)
- [One driver for the node and the simulation](one-driver.md)
- [When a key node may use its disk](key-node-admission.md)
- [When the key archive may be relied on](key-archive-health.md)
- [The key database: creations and cold lookups](key-database.md)
- [Key lookups during a wave and a failover](key-lookups.md)
- [Epochs and lookups on the key leader's uplink](leader-uplink.md)
- [Wiping keys from memory](key-wiping.md)
- [Schedules, holds and the event log](scheduled-erasure.md)
- [Suspension, and closures that survive a restore](suspension.md)
- [Review of the key and consensus path](key-path-review.md)
- [The cluster time is an interval](cluster-time-interval.md)
- [Mirrors of the key archive on storage nodes](key-archive-mirrors.md)
- [Stopping a key node whose seal store is unreadable](seal-store-stop-guard.md)
- [The NV indexes of a TPM store](tpm-nv-indexes.md)
- [The gateway lease as a policy](gateway-lease.md)
- [Deepening the key tree online](tree-deepening.md)

## Evidence and credentials

- [Receipt format and export](receipt-format.md)
- [Outside witnesses](witnesses.md)
- [Evidence that people can read](readable-evidence.md)
- [ID lists](id-lists.md)
- [Revocable node credentials](node-credentials.md)

## Storage

- [Values in log segments or in Pebble](value-storage.md)
- [Reclaiming overwritten values](reclamation.md)
- [Incremental reclamation](incremental-reclamation.md): comparing snapshots instead of scanning the index
- [Records that exceed memory](large-data.md)
- [A record whose name is damaged on every replica](damaged-names.md)
- [Disk bandwidth for chunks and the log](direct-io.md)
- [Volumes: replicas that merge by union](volumes.md)
- [Planning volumes over years and through large faults](volume-planning.md)
- [Copysets for volumes](copysets.md)
- [Manifests, uploads and the deletion queue](manifests.md)
- [Photo chunks through the Raft leader or directly to the replicas](chunk-writes.md)
- [Splitting partitions](splits.md)
- [Placement: copysets, scoped maps and polling](placement.md)
- [Recovering from a surviving replica](survivor-recovery.md)
- [Rejoining after an old, empty or corrupt disk](storage-rejoin.md)
- [Measuring a disk's health](disk-health.md)
- [Read errors, mount points and other faults of one disk](read-errors.md)
- [Mounts that change under a running node](wrong-mounts.md)
- [Review of the data path after the speed work](data-path-review.md)
- [Stamps and coverage](stamps.md)
- [The packages of storage and replication](storage-packages.md)
- [Restores, forced discards and the order of versions in a merge](merge-order.md)
- [Lifecycle rules and volumes in the merge of returned replicas](merged-expiry.md)
- [The change index](change-index.md)

## Backups and restores

- [Data backups: chains per partition](backups.md)
- [Backups: one file per blob, and record layers by user](backup-format-2.md)
- [Lost, unavailable and absent data in backups](partial-backups.md)
- [Restoring lost partitions](restores.md)
- [Adopting surviving chunks](adoption.md)
- [Looking up one object in the write buffer](object-lookups.md)
- [Permission does not outlive an incarnation](permission-and-incarnations.md)
- [Repository errors: one classification and one retry policy](repository-errors.md)
- [Four caveats of the manual that hid faults under defaults](restore-caveats.md)
- [Continuous backup and restore points](restore-points.md)
- [The repository's price and permissions](repository-price.md)
- [One definition of completeness for restore points](restore-point-completeness.md)

## Replication

- [Batched frames against gRPC](transport.md)
- [Batching in the replication layer](replication-batching.md)
- [Restarts, snapshots and the log's tail](raft-recovery.md)
- [Catching up under load](catch-up.md)
- [Snapshots for a returning key node](key-snapshots.md)
- [Failure detection without timers for each group](failure-detection.md)
- [A move that never began, and leaders on full disks](stalled-moves.md)
- [Slow machines](slow-nodes.md)
- [Restarting 1,000 nodes at once](mass-restart.md)
- [One monitor of peer health](peer-health.md)

## Gateway

- [The HTTP front end: fasthttp against net/http](http-front-end.md)
- [What real S3 clients need](s3-protocol.md)
- [Objects, versions and expiry as records](object-records.md)
- [Expiring current objects, and counting usage](lifecycle-expiration.md)
- [Generations of lifecycle rules](rule-generations.md)
- [Sorted listings over hashed names](listings.md)
- [The gateway's key cache](key-cache.md)
- [Zeroing plaintext in the gateway](plaintext-wiping.md)
- [Admission control in the gateway](admission-control.md)
- [Slow clients](slow-clients.md)
- [Splitting one bucket into users](migration.md)
- [Migrating in batches](migration-batches.md)
- [Expiry is a committed deletion](committed-expiry.md)
- [The packages of the gateway](gateway-packages.md)
- [What a SigV2 URL leaves unsigned](sigv2-unsigned-fields.md)
- [The change feed and KMS calls](change-feed.md)
- [Atomic batches and RenameObject](batches.md)
- [Request tracing](request-tracing.md)
- [The feed of changed users](changed-users.md)
- [Quotas and usage counters](quotas.md)

## Speed

- [The baseline](baseline.md)
- [Load generator](load-generator.md)
- [Mixed traffic on one machine](app-workload.md)
- [The write path on one machine](write-path.md)
- [Writes with nothing to batch](sparse-writes.md)
- [The read path](read-path.md)
- [Reading 2 MiB objects](large-reads.md)
- [Where a gateway's CPU and memory go](gateway-profile.md)
- [Garbage collection under load](heap-headroom.md)
- [Latency on a real network](real-network.md)
- [Round trips between machines and sites](round-trips.md)
- [Many gateways and record nodes](many-nodes.md)
- [An erasure wave at 40 million users](large-run.md)
- [The app workload on 600 storage nodes](large-run-with-volumes.md)
- [The cost of a gateway's layers](gateway-layers.md)
- [Event loops with pooled coroutines](event-loops.md)
- [Rounds that follow the load and the destination](rounds.md)
- [Background work and stalls of the storage nodes](background-pacing.md)
- [The key service at 14,000 erasures/s, and its cost at 556/s](key-service-speed.md)
- [The first speed changes of 0.6.0, measured together](speed-changes-together.md)
- [Where the time goes on one machine](time-on-one-machine.md)
- [Where the time goes at full size](time-at-full-size.md)
- [Why the log's syncs stall, and what can yield to them](device-congestion.md)
- [The cost of a request, and event loops with steps](request-cost.md)
- [Waits between machines](waits-between-machines.md)
- [Recovering 40 million keys, and the return of a stale member](key-recovery-speed.md)
- [Every byte that reaches the disk](disk-bytes.md)
- [The measurements behind the capacity page](capacity-measurements.md)
- [Faults at full size](faults-at-full-size.md)
- [The runs of 0.4.0 on many machines](scale-0.4.0.md)
- [Why leaderships and gateways flapped at full size](flapping-at-full-size.md)
- [Bases of the key archive at 40 million users](key-archive-bases-at-full-size.md)
- [The plan for the runs at full size for 0.7.0](full-size-plan-0.7.0.md)
- [The runs at full size for 0.7.0](full-size-0.7.0.md)
- [Stop checks flooded a large cluster with probes](stop-checks-at-full-size.md)
- [A backlog of receipts outlasted its cause](receipt-backlog-at-full-size.md)
- [The key leader moved under load, and its archive needed a base](key-leader-at-full-size.md)
- [The recovery point passed a minute at full size](recovery-point-at-full-size.md)
- [A new leader extended a damaged chain](new-leader-extends-damaged-chain.md)
- [A recovery waited behind lost partitions](recovery-behind-lost-partitions.md)
- [A write waits for the two fastest logs](log-stalls.md)
- [Why single reads of receipts stopped at 3,200/s](single-receipts.md)
- [A second look at the cost of a request](request-cost-0.7.0.md)
- [Every fault on real processes](fault-measurements.md)

## Checks and releases

- [Fault tests](fault-tests.md)
- [Testing all features against one model](model-test.md)
- [Independent check of the promises](independent-check.md)
- [Independent check of 0.6.0](independent-check-0.6.0.md)
- [The release check of 0.6.0](release-check-0.6.0.md)
- [Dropping release 0.2.0 from mixed clusters](old-releases.md)
- [What the fixes of 0.5.0 cost](cost-of-fixes.md)
- [Intermittent test failures](intermittent-test-failures.md), and [those of the key service](key-service-tests.md)
- Leads about [backups](leads-backups.md), [disks](leads-disks.md), [the gateway](leads-gateway.md), [the key service](leads-key-service.md), [expiry and recoveries](leads-lifecycle-and-recovery.md), [the repository](leads-repository.md) and [returned replicas](leads-returned-replicas.md)
- [Whole clusters in virtual time](cluster-simulation.md)
- [The minimum cluster version is 4](minimum-cluster-version.md)
- [Safeguards for operators: STATUS-14, DISK-38, LOAD-14, stop approvals and refusals to start](operator-safeguards.md)
- [One queue for all tests](test-scheduling.md)
- [Which repeated mechanisms became one](repeated-mechanisms.md)
- [What the redesigns of 0.6.0 cost](cost-of-redesigns.md)
- [A second reading of the tests that 0.6.0 changed](changed-tests-0.6.0.md)
- [Switches that are off by default](switches.md)
- [Recorded bugs that 0.7.0 has not reproduced](recorded-bugs-0.7.0.md)
- [What the fixes of 0.7.0 cost the main job](cost-of-the-fixes-0.7.0.md)

## Bugs

- [DISK-1: a brief write fault made every node give up its store](DISK-1-transient-write-error.md)
- [DISK-2: a retired store was never tried again, and a restore deleted it](DISK-2-retired-store.md)
- [DISK-3: a lost index passed for an empty one](DISK-3-lost-index.md)
- [DISK-4: a scrub without peers counted as clean](DISK-4-unfinished-scrub.md)
- [DISK-5: the only intact copy of a value was given up](DISK-5-only-intact-copy.md)
- [DISK-6: one replica that lost its last writes elected a stale leader](DISK-6-damaged-last-batch.md)
- [DISK-7: a diverged replica counted toward majorities](DISK-7-diverged-replica.md)
- [DISK-8: a node kept writing to a blob directory that had been moved](DISK-8-moved-blob-directory.md)
- [DISK-9: a drain and a removal gave up the only copies of photos](DISK-9-removal-of-unmerged-replicas.md)
- [DISK-10: a leader with free space filled both followers](DISK-10-leader-fills-followers.md)
- [DISK-11: volume files that vanished and returned lost photos](DISK-11-volume-files-that-return.md)
- [DISK-12: intact disks were unusable after a start on empty mounts](DISK-12-disks-after-empty-mounts.md)
- [DISK-13: an empty mount point took uploads](DISK-13-empty-mount-point.md)
- [DISK-14: a node with 500 KiB free exited at every start](DISK-14-exit-on-nearly-full-disk.md)
- [DISK-15: a disk whose appends always failed was never replaced](DISK-15-failing-appends.md)
- [DISK-16: retired disks counted as down nodes and as zones](DISK-16-retired-disks.md)
- [DISK-17: one of three blob nodes could be drained](DISK-17-drain-of-third-blob-node.md)
- [DISK-18: a replaced `--blobs-only` process kept running](DISK-18-replaced-blob-node.md)
- [DISK-19: two replicas stayed on one node after a takeover](DISK-19-two-replicas-on-one-node.md)
- [DISK-20: repair exceeded its limit in the strict long fault run](DISK-20-slow-repair.md)
- [DISK-21: a chunk without an intact copy gave 500](DISK-21-damaged-chunk-status.md)
- [DISK-22: "possibly incomplete" never ended](DISK-22-incomplete-count.md)
- [DISK-23: a replaced disk was not used if its directory was nested](DISK-23-nested-blob-directory.md)
- [DISK-24: compaction dropped values after an hour of read errors](DISK-24-long-read-outage.md)
- [DISK-25: a blob replica loaded what a failed sync had left in the page cache](DISK-25-failed-sync-in-page-cache.md)
- [DISK-26: a torn write beside a stopped voter cost 10 minutes without a leader](DISK-26-torn-write-beside-a-stopped-voter.md)
- [DISK-27: a node that accepted no connection stopped the repair of every partition](DISK-27-unreachable-destination.md)
- [DISK-28: `safe-to-stop` counted a replica that had just reported damage](DISK-28-damaged-replica-is-current.md)
- [DISK-29: a drain counted dead and full nodes among those that remain](DISK-29-drain-beside-dead-or-full-nodes.md)
- [DISK-30: a snapshot offer invalidated the child of a split on both followers](DISK-30-child-invalidated-by-snapshot.md)
- [DISK-31: on slow disks a cluster that kept splitting was never reported as repaired](DISK-31-repair-on-slow-disks.md)
- [DISK-32: the child of a split repeated its parent's wait for a silent voter](DISK-32-child-repeats-the-wait.md)
- [DISK-33: a returning node lost its other replicas while it deleted the first ones](DISK-33-silent-during-removals.md)
- [DISK-34: a canceled move of chunk files postponed its blob by a minute](DISK-34-canceled-move.md)
- [DISK-35: a dead voter was not replaced while another voter was unreachable](DISK-35-repair-beside-unreachable-voter.md)
- [DISK-36: a new disk with the old mount ID was not used](DISK-36-reused-mount-id.md)
- [DISK-37: a log segment that returned during an inspection was not noticed](DISK-37-segment-returns-during-inspection.md)
- [DISK-39: a restarted replica helped to commit before it had checked its log](DISK-39-unverified-replica.md)
- [DISK-40: the loss of one zone lost photos although `status` was healthy](DISK-40-volume-majority-in-one-zone.md)
- [DISK-41, K17 and ERASE-12: a partition served without a hold or a fence](DISK-41-lost-hold.md)
- [DISK-42: a volume whose files were missing took chunks that their return destroyed](DISK-42-files-missing-before-the-first-report.md)
- [DISK-43: deletions that store data filled the followers](DISK-43-deletions-fill-followers.md)
- [DISK-44: a diverged replica that could not be exported closed the whole store](DISK-44-diverged-replica-on-full-disk.md)
- [DISK-45: repaired damage in the log discarded the store at the next start](DISK-45-repaired-log-damage.md)
- [DISK-46: a damaged last chunk counted as a torn write](DISK-46-damaged-last-chunk.md)
- [DISK-47 and DISK-49: a vote relied on an outdated or missing answer of the observers](DISK-47-late-commit-escapes-observers.md)
- [DISK-48: a replica's brief return hid the loss of a hold](DISK-48-brief-return-hides-lost-hold.md)
- [ERASE-1: A paused gateway ran attempts that the client had abandoned](ERASE-1-late-copies.md)
- [ERASE-2: The gateway's own retry applied one request twice](ERASE-2-repeated-rpc.md)
- [ERASE-3: An abandoned `bucket-defaults set` brought back a removed rule](ERASE-3-late-bucket-defaults.md)
- [ERASE-4: A revoked key completed requests that it had opened earlier](ERASE-4-revoked-key.md)
- [ERASE-5: a commented row of an ID file was erased](ERASE-5-commented-row.md)
- [ERASE-6: an ID file was split at the wrong separator](ERASE-6-separator.md)
- [ERASE-7: an empty `--file` cancelled every erasure of a key](ERASE-7-empty-flag.md)
- [ERASE-8: A repeated JSON member erased another user](ERASE-8-repeated-json-member.md)
- [ERASE-9: DeleteObject with an empty key deleted the bucket](ERASE-9-empty-key.md)
- [ERASE-10: a refused DeleteBucket aborted the open uploads](ERASE-10-refused-delete-bucket.md)
- [ERASE-11: `erase --after` counted from the command's clock](ERASE-11-command-clock.md)
- [ERASE-12: A hold that had missed its partition kept nothing](ERASE-12-pending-hold.md)
- [ERASE-13: a DeleteBucket that got 503 blocked all writes](ERASE-13-interrupted-delete-bucket.md)
- [ERASE-14: a header, or an ID without its leading zeros, named another user](ERASE-14-header-and-zeros.md)
- [ERASE-15: The revoked `key.token` from `init` poses as the cluster (partly fixed)](ERASE-15-init-token.md)
- [ERASE-16: an unsigned If-Range widened a signed range](ERASE-16-if-range.md)
- [ERASE-17: A resumed gateway denied an acknowledged access key](ERASE-17-new-key-denied.md)
- [ERASE-18: DeleteObjects got 404 after it had deleted objects](ERASE-18-delete-objects-refusal.md)
- [ERASE-19: `policy` changed the repository before its last question](ERASE-19-policy-confirmation.md)
- [ERASE-20: A gateway that removed itself logged no event](ERASE-20-gateway-removes-itself.md)
- [ERASE-21: A new hold kept the versions of a released one](ERASE-21-released-versions.md)
- [ERASE-22: an abort without an upload ID deleted the object](ERASE-22-missing-upload-id.md)
- [ERASE-23: the photo app example requested at most 2,880 erasures a day](ERASE-23-example-closures.md)
- [ERASE-24: A batch that got 429 had erased users](ERASE-24-partly-refused-batch.md)
- [ERASE-25: a late DeleteBucket undid a cancellation](ERASE-25-late-delete-bucket.md)
- [ERASE-26: one 429 kept the photo app example from storing receipts](ERASE-26-example-quota.md)
- [ERASE-27: `migrate --sync --file` emptied a batch that the source no longer had](ERASE-27-sync-empties-batch.md)
- [ERASE-28: `erasure cancel --access-key` reported success for a wrong key](ERASE-28-cancel-with-wrong-key.md)
- [ERASE-29: releasing one case's hold ended another](ERASE-29-holds-by-reference.md)
- [ERASE-30 and ERASE-31: commands that did not say what was in force](ERASE-30-unknown-outcomes.md)
- [ERASE-32: admin routes, temporary credentials and error messages left user text in memory](ERASE-32-admin-routes-leave-plaintext.md)
- [ERASE-33: a large response was still sent after the receipt](ERASE-33-response-continues-after-receipt.md)
- [ERASE-34, ERASE-38: during an upgrade, a request ran as a weaker one](ERASE-34-version-gates.md)
- [ERASE-35, ERASE-36, OBJECT-69: a null, empty or invalid member widened a request](ERASE-36-null-and-empty-members.md)
- [ERASE-37, OBJECT-66: a refused request was applied later](ERASE-37-refused-request-applies-later.md)
- [ERASE-39: a large reply or event gave 400 after the change](ERASE-39-refusal-after-change.md)
- [ERASE-40: a purge above a small daily quota never advanced](ERASE-40-purge-above-small-quota.md)
- [ERASE-41: two admin routes hung without a key majority](ERASE-41-admin-routes-hang.md)
- [ERASE-42: `--backup-storage-class ""` was refused, and `hold release --reference ""` was not](ERASE-42-empty-flags.md)
- [ERASE-43: CreateBucket of a suspended user got 200 while the erasure started](ERASE-43-suspended-user-created.md)
- [ERASE-44: an empty `Policy` granted every action of the role](ERASE-44-empty-policy.md)
- [ERASE-45: `hold export` destroyed Latin-1 text in headers](ERASE-45-export-replaces-latin1.md)
- [KEY-1: a receipt was issued while copies of moved seal stores opened the user](KEY-1-former-seal-medium.md)
- [KEY-2: a leader that could not append led for good](KEY-2-leader-that-cannot-append.md)
- [KEY-3: a leader that alone was cut off never handed over](KEY-3-isolated-leader.md)
- [KEY-4: SIGTERM to a key leader with a hung mount stopped the cluster](KEY-4-stopping-leader.md)
- [KEY-5: a node that missed a replacement never found the new key node](KEY-5-missed-replacement.md)
- [KEY-6: A recovery lost an acknowledged erasure request](KEY-6-unarchived-erasure.md)
- [KEY-7: A recovery lost new users and their writes](KEY-7-unarchived-user.md)
- [KEY-8: a recovery from an outdated archive was served](KEY-8-recovery-from-outdated-archive.md)
- [KEY-9: an error document with status 200 ended a listing of the repository](KEY-9-status-200-with-error-body.md)
- [KEY-10: a rollback without the repository erased cancelled and held users](KEY-10-rollback-without-repository.md)
- [KEY-11: key nodes on empty mounts created a second cluster](KEY-11-second-cluster.md)
- [KEY-12: After an accepted rollback, a hold kept nothing](KEY-12-positions-after-rollback.md)
- [KEY-13: a recovered key node led with an empty database](KEY-13-lost-recovered-database.md)
- [KEY-14: a superseded replacement stopped receipts for good](KEY-14-superseded-replacement.md)
- [KEY-15: a second fault during a replacement ended the controller's quorum](KEY-15-controller-quorum.md)
- [KEY-15, second case: a brief lag removed a replaced voter too early](KEY-15-early-removal.md)
- [KEY-16: a copy of the repository passed for the original](KEY-16-copied-repository.md)
- [KEY-17: writes were acknowledged while most seal stores were unreadable](KEY-17-unreadable-seal-stores.md)
- [KEY-18: the archive does not open after a repository outage of 12 hours](KEY-18-long-archive-outage.md)
- [KEY-19: One wrong clock stopped a daily quota from resetting](KEY-19-quota-day.md)
- [KEY-20: an initial key node advertised its old address](KEY-20-new-listen-address.md)
- [KEY-21: After an accepted rollback, a stored cursor skipped events](KEY-21-event-cursor-after-rollback.md)
- [KEY-22: a query for a node panicked the key node that led the controller](KEY-22-node-query-panic.md)
- [KEY-23: each election restarted the wait for a dead gateway](KEY-23-elections-restart-lease-wait.md)
- [KEY-24: one slow disk in a bare majority prevented every election](KEY-24-slow-votes.md)
- [KEY-25: a previously used TPM received the keys without a confirmation](KEY-25-used-tpm.md)
- [KEY-26: a paused 0.4.0 gateway answered 403 after the cluster version rose](KEY-26-outdated-gateway.md)
- [KEY-27: a receipt got the time of two wrong clocks](KEY-27-receipt-time.md)
- [KEY-28: a quick rolling restart without the archive counted as a cold start](KEY-28-quick-rolling-restart.md)
- [KEY-29: a key node that lost its disk during a replacement never voted again](KEY-29-stuck-promotion.md)
- [KEY-30: a segment that failed its read-back counted as archived](KEY-30-failed-read-back.md)
- [KEY-31: an unreadable archive file was never replaced](KEY-31-unreadable-archive-file.md)
- [KEY-32: one failed write to a TPM emulator failed every later command](KEY-32-tpm-socket-write.md)
- [KEY-33: a repeated DeleteBucket got 404 before the key archive had the request](KEY-33-repeated-delete-bucket.md)
- [KEY-34: a user's key was served before the key archive had it](KEY-34-write-before-archived-creation.md)
- [KEY-35: a restart undid `node confirm --destroyed`](KEY-35-destruction-forgotten-at-restart.md)
- [KEY-36: writes were acknowledged while most seal stores hung](KEY-36-hung-seal-stores.md)
- [KEY-37: one wrong clock in a bare majority decided the time](KEY-37-wrong-clock-in-bare-majority.md)
- [KEY-38: a wrong agreed time outlasts the correction of a clock](KEY-38-wrong-time-outlasts-correction.md)
- [KEY-39: append-only credentials made the leader rewrite its archive](KEY-39-append-only-archive.md)
- [KEY-40: A revoked storage token passes the comparison with the mirrors (fixed)](KEY-40-revoked-storage-token.md)
- [KEY-41, KEY-42 and KEY-43: rolled-back key nodes erased a held user, deleted newer mirrors, and accepted a revoked key](KEY-41-copies-of-one-history.md)
- [KEY-44: recovery commands failed at random on a TPM's character device](KEY-44-tpm-character-device.md)
- [KEY-45: a copy on a new file system passed for the repository](KEY-45-copy-on-new-file-system.md)
- [KEY-46 (K10): a recovery from lagging mirrors ran a cancelled erasure](KEY-46-recovery-from-lagging-mirrors.md)
- [KEY-48: without the repository, a gateway could not restart and a key node could not be replaced](KEY-48-admission-without-repository.md)
- [KEY-49: nodes did not start while the repository's file system failed](KEY-49-start-with-failing-repository.md)
- [KEY-50: a returning repository stopped a key service that was recovered from the mirrors](KEY-50-repository-harmlessly-ahead.md)
- [KEY-51: in a bucket with versioning, the key archive grew without bound](KEY-51-archive-keeps-replaced-versions.md)
- [KEY-52: two mirrors stayed in one zone after an outage](KEY-52-mirrors-in-one-zone.md)
- [KEY-53, KEY-47, K19 and K66: a restart during a repository outage stopped sign-ups and due erasures](KEY-53-restart-in-repository-outage.md)
- [KEY-54: a mirror seemed to delete the changes that a recovery gave up](KEY-54-third-mirror-lacks-last-change.md)
- [LOAD-1: requests with a wrong signature starved a gateway](LOAD-1-quadratic-authentication.md)
- [LOAD-2: one user's idle connections made a gateway refuse other users](LOAD-2-stalled-empty-uploads.md)
- [LOAD-3: temporary credentials drove a gateway past its memory limit](LOAD-3-unreserved-memory.md)
- [LOAD-4: one access key filled the admin queue](LOAD-4-admin-queue.md)
- [LOAD-5: listings waited for each other's timeouts](LOAD-5-listing-timeouts.md)
- [LOAD-6: a partition without a majority caused 503s for other users](LOAD-6-stalled-partition-isolation.md)
- [LOAD-7: a delayed link made a gateway refuse writes after 30 s](LOAD-7-latency-step.md)
- [LOAD-8: an outage that had ended cut off a slow download](LOAD-8-failed-read-ahead.md)
- [LOAD-9: a read of 100 bytes got 503 while uploads filled the memory](LOAD-9-small-range-refused.md)
- [LOAD-10: an upload at a permitted rate was aborted as idle](LOAD-10-slow-upload-expired.md)
- [LOAD-11: A graceful shutdown failed receipt polls](LOAD-11-poll-during-shutdown.md)
- [LOAD-12: a download got 503 when its replicas were silent for half a second](LOAD-12-first-chunk-ping-timeout.md)
- [LOAD-13: a busy gateway closed a slow request without its 400](LOAD-13-lost-timeout-response.md)
- [LOAD-15: listings of a user who exceeds the listing cache](LOAD-15-listing-directory.md)
- [LOAD-16: an overloaded gateway answered 400 RequestTimeout to a healthy client](LOAD-16-own-delay-blamed-on-client.md)
- [LOAD-17: pages of the change feed collapsed the storage nodes](LOAD-17-feed-pages-collapse-storage.md)
- [LOAD-18: one user's waiting feeds took every connection](LOAD-18-feed-waits-take-all-connections.md)
- [LOAD-19: a batch with a repeated member took hundreds of MiB](LOAD-19-repeated-batch-member.md)
- [LOAD-20: finished waits kept their watches for two minutes](LOAD-20-abandoned-watches.md)
- [LOAD-21 (K58): after one pause, TLS handshakes kept HAProxy from serving anything](LOAD-21-handshake-storm.md)
- [LOAD-22 (K55): without a key majority, cached users get 503 behind HAProxy](LOAD-22-cached-users-behind-haproxy.md)
- [OBJECT-1: a gateway with outdated default rules destroyed data](OBJECT-1-outdated-defaults.md)
- [OBJECT-2: an undeleted version lost its day](OBJECT-2-undeleted-version.md)
- [OBJECT-3: one gateway's clock decided expiry](OBJECT-3-gateway-clock.md)
- [OBJECT-4: replacing a default rule revived what it had expired](OBJECT-4-replaced-default.md)
- [OBJECT-5: a version listing repeated a key after its null version](OBJECT-5-null-version-marker.md)
- [OBJECT-6: a version listing ended early](OBJECT-6-empty-version-page.md)
- [OBJECT-7: the retry of a successful completion was refused](OBJECT-7-repeated-completion.md)
- [OBJECT-8: a directory marker let `migrate --sync` empty buckets](OBJECT-8-directory-marker.md)
- [OBJECT-9: `migrate` after the cutover undid acknowledged changes](OBJECT-9-migrate-after-cutover.md)
- [OBJECT-10: `migrate` exited with 0 after a 410 or a corrupt read](OBJECT-10-unverified-migration.md)
- [OBJECT-11: a stored rule was never applied after its gateway died](OBJECT-11-unfinished-rule-change.md)
- [OBJECT-12: `hold export` mishandled expired versions](OBJECT-12-export-of-expired-version.md)
- [OBJECT-13: some conditions on writes were dropped](OBJECT-13-dropped-conditions.md)
- [OBJECT-14: a plus sign in a copy source selected another object](OBJECT-14-plus-in-copy-source.md)
- [OBJECT-15: `user usage` and `erase --suspend` did not leave a dead gateway](OBJECT-15-client-failover.md)
- [OBJECT-16: a completion used an empty part that had been replaced](OBJECT-16-replaced-empty-part.md)
- [OBJECT-17: a key was left without a latest version or marker](OBJECT-17-missing-marker.md)
- [OBJECT-18: a migration with too short a prefix passed its check](OBJECT-18-short-source-prefix.md)
- [OBJECT-19: `--map` trimmed a quoted source name](OBJECT-19-trimmed-source-name.md)
- [OBJECT-20: two runs copied two people into one user](OBJECT-20-two-names-one-user.md)
- [OBJECT-21: a copy onto its own key reverted a concurrent write](OBJECT-21-self-copy.md)
- [OBJECT-22: `migrate` stored a truncated read, or an error page with status 200](OBJECT-22-response-differs-from-listing.md)
- [OBJECT-23: `migrate --check` skipped a suspended user who had deleted everything](OBJECT-23-suspended-user.md)
- [OBJECT-24: `hold export` failed at a round trip of 30 ms](OBJECT-24-slow-held-versions.md)
- [OBJECT-25: a suspended user reappeared as the erasure started](OBJECT-25-suspended-user-listed.md)
- [OBJECT-26: PutBucketVersioning got 503 after it had taken effect](OBJECT-26-versioning-transfer-memory.md)
- [OBJECT-27: a copy of the null version onto its own key reverted a write](OBJECT-27-self-copy-of-null-version.md)
- [OBJECT-28: one key with a control character failed a whole DeleteObjects](OBJECT-28-control-character-in-batch.md)
- [OBJECT-29: a removed default rule deleted objects when a paused gateway resumed](OBJECT-29-late-sweep-commit.md)
- [OBJECT-30: a slow DeleteBucketLifecycle brought back expired objects](OBJECT-30-late-rule-removal.md)
- [OBJECT-31: 64 changes of the rules brought back an expired object](OBJECT-31-dropped-generation.md)
- [OBJECT-32: `migrate` took two servers with one bucket name for one source](OBJECT-32-two-servers-one-bucket-name.md)
- [OBJECT-33: after the removal of the origin tag, `--sync` deleted the first prefix's objects](OBJECT-33-sync-after-tag-removal.md)
- [OBJECT-34: the client stayed at a gateway with an expired certificate or a wrong clock](OBJECT-34-misconfigured-gateway.md)
- [OBJECT-35: full disks refused the first deletion of a migrated user](OBJECT-35-deletion-ends-migration.md)
- [OBJECT-36: `migrate --sync --file` undid writes to a user whom 0.4.0 had migrated](OBJECT-36-write-after-earlier-migration.md)
- [OBJECT-37: a late write of an interrupted `migrate` brought back a deleted object](OBJECT-37-late-migration-write.md)
- [OBJECT-38: a late tag change or PUT applied a removed default rule](OBJECT-38-late-put-of-removed-default.md)
- [OBJECT-39: a late tag change brought back an expired object](OBJECT-39-late-tag-change.md)
- [OBJECT-40: a listing showed an object after its expiry](OBJECT-40-listing-with-old-time.md)
- [OBJECT-41: `migrate` waited at a paused gateway for as long as its largest object allowed](OBJECT-41-migrate-at-paused-gateway.md)
- [OBJECT-42: `hold export` could not save a large version over a slow link](OBJECT-42-hold-export-on-slow-link.md)
- [OBJECT-43: a GET returned an object that a new bucket rule had expired](OBJECT-43-read-with-newer-config.md)
- [OBJECT-44: a delayed reply set a gateway's time back](OBJECT-44-delayed-cluster-time.md)
- [OBJECT-45: a write just after a gateway's start ignored the default rules](OBJECT-45-write-before-first-update.md)
- [OBJECT-46: a delayed read answered 404 for an object that never expired](OBJECT-46-delayed-read-expires-object.md)
- [OBJECT-47: a listing judged a version by the tags of its successor](OBJECT-47-tags-of-successor.md)
- [OBJECT-48: a delayed report of a key node set the cluster time back](OBJECT-48-delayed-clock-report.md)
- [OBJECT-49: a gateway whose clock was behind accepted expired grants](OBJECT-49-expired-grants.md)
- [OBJECT-50: `hold export` omitted a version that expired during its listing](OBJECT-50-export-omits-expiring-version.md)
- [OBJECT-51: `migrate --check` passed on different tags beside a gateway with a wrong clock](OBJECT-51-check-at-skewed-gateway.md)
- [OBJECT-52: a removed default rule deleted an object that was tagged afterwards](OBJECT-52-removed-default-applies-to-later-tag.md)
- [OBJECT-53: objects written through a gateway with a fast clock came back after their expiry](OBJECT-53-fast-clock-revives-object.md)
- [OBJECT-54: a cut-off gateway served and revived an object that a new default rule had expired](OBJECT-54-cut-off-gateway-misses-default.md)
- [OBJECT-55: a paused gateway put back a bucket's removed lifecycle rule](OBJECT-55-late-bucket-setting.md)
- [OBJECT-56: partitions date writes](OBJECT-56-last-modified-goes-backward.md)
- [OBJECT-57: behind HAProxy, `migrate` did not notice a paused gateway](OBJECT-57-migrate-behind-haproxy.md)
- [OBJECT-58: a default rule that is corrected at once can delete an object that is tagged meanwhile](OBJECT-58-short-lived-default.md)
- [OBJECT-59: A long copy sends nothing, and outlives its client (fixed)](OBJECT-59-long-copies.md)
- [OBJECT-62: the change feed destroyed the version whose expiry it committed](OBJECT-62-feed-destroys-expired-version.md)
- [OBJECT-63: `migrate` counted an object as copied after a failed completion](OBJECT-63-late-completion-error.md)
- [OBJECT-64: HAProxy took a request for the body of a refused upload](OBJECT-64-request-after-refused-upload.md)
- [OBJECT-65: a lifecycle filter without a value expired every object](OBJECT-65-empty-filter-expires-all-objects.md)
- [OBJECT-67: a new cursor of changed users got 409, or skipped users](OBJECT-67-new-changed-users-cursor.md)
- [OBJECT-68: DeleteBucket removed the tokens of batches](OBJECT-68-token-after-delete-bucket.md)
- [OBJECT-70: a batch and a feed's wait outlasted their credentials](OBJECT-70-requests-outlast-credentials.md)
- [OBJECT-71: a removed rule still aborted multipart uploads](OBJECT-71-upload-keeps-time-of-removed-rule.md)
- [OBJECT-72: `migrate --sync` emptied a user whom the source lacks](OBJECT-72-sync-empties-user.md)
- [OBJECT-73: the quota refused writes that fit](OBJECT-73-quota-refuses-writes-that-fit.md)
- [OBJECT-74 and OBJECT-81: batch tokens stored data outside the quota, and a batch that only read ignored its token](OBJECT-74-tokens-outside-the-quota.md)
- [OBJECT-75: `FollowChanges` hid the end of a pass](OBJECT-75-follow-changes-omits-end.md)
- [OBJECT-76: an abandoned `SetQuota` undid a later one](OBJECT-76-abandoned-quota.md)
- [OBJECT-77: the shipped HAProxy had tighter limits than a gateway](OBJECT-77-haproxy-limits.md)
- [OBJECT-78: a repeated completion got 404 after an overwrite or a rename](OBJECT-78-repeated-completion.md)
- [OBJECT-79: one deleted bucket stopped the example's worker for all users](OBJECT-79-worker-stops-at-deleted-bucket.md)
- [OBJECT-80: a KMS ARN of another AWS partition got the answer for an erased user](OBJECT-80-kms-arn-partition.md)
- [OBJECT-82: a refused write ended a migration only at some gateways](OBJECT-82-refused-write-and-migration.md)
- [OBJECT-83: an extra CRLF turned idle time into a 400](OBJECT-83-extra-crlf.md)
- [OBJECT-84: a revoked key went on copying and deleting](OBJECT-84-revoked-key-copies-and-deletes.md)
- [OBJECT-85: lifecycle XML dropped nested, repeated and unknown elements](OBJECT-85-lifecycle-xml-drops-elements.md)
- [OBJECT-86: a version marker revealed whether a key outside the scope exists](OBJECT-86-version-marker-outside-scope.md)
- [OBJECT-87: `damage delete` of a current version hid the intact ones](OBJECT-87-damage-delete-hides-versions.md)
- [OBJECT-88: a killed migration could not be repeated under a quota](OBJECT-88-upload-of-a-killed-migration.md)
- [OBJECT-89: `migrate` could not copy an object with long tags](OBJECT-89-long-tags-in-a-migration.md)
- [OBJECT-90: an interrupted change of the rules stopped expiry](OBJECT-90-interrupted-rule-change.md)
- [OBJECT-91: minio-go could not read lifecycle rules](OBJECT-91-minio-lifecycle.md)
- [OBJECT-100: a batch that only read kept `migrate --sync` from replacing objects](OBJECT-100-token-makes-migration-additive.md)
- [OBJECT-101: `migrate` could not copy a multipart object whose name has a control character](OBJECT-101-migrate-multipart-control-character.md)
- [OBJECT-102: the client reported a delivered change as never sent](OBJECT-102-hidden-attempt-on-reused-connection.md)
- [OBJECT-103: a quota refused a write that fit, just after another refusal](OBJECT-103-quota-refusal-in-expiry-pause.md)
- [OBJECT-104: two inexact answers to a quota and a rename](OBJECT-104-repeated-quota-of-erased-user.md)
- [OBJECT-110: a lagging `Date` header got a repeated DeleteBucket refused](OBJECT-110-lagging-date-header.md)
- [OBJECT-111: a new version got the second of a deleted future date](OBJECT-111-deleted-future-date-at-the-bound.md)
- [RESTORE-1: a restore undid requests that were acknowledged while it ran](RESTORE-1-concurrent-requests.md)
- [RESTORE-2: upload records counted as the object](RESTORE-2-upload-records.md)
- [RESTORE-3: one storage node's clock changed what a restore did](RESTORE-3-storage-clock.md)
- [RESTORE-4: one key node's clock dated all later backups](RESTORE-4-key-node-clock.md)
- [RESTORE-5: a damaged block hid the intact objects of later backups](RESTORE-5-damaged-layer.md)
- [RESTORE-6: a cancelled `--overwrite` left a part of an object](RESTORE-6-interrupted-overwrite.md)
- [RESTORE-7: a survivor's uncommitted entries hid returned writes](RESTORE-7-diverged-survivor.md)
- [RESTORE-8: a returned replica replaced restored objects with older ones](RESTORE-8-returned-reverts-backup.md)
- [RESTORE-9: repairs and expiries counted as a client's change](RESTORE-9-internal-changes.md)
- [RESTORE-10: a survivor deleted the chunks of an acknowledged photo](RESTORE-10-survivor-aborts-upload.md)
- [RESTORE-11: a drain and a removal dropped returned replicas](RESTORE-11-removal-of-returned-replicas.md)
- [RESTORE-12: `returned recover` dropped versioning if the tags had changed](RESTORE-12-bucket-settings.md)
- [RESTORE-13: `returned recover` undid the deletion of a version](RESTORE-13-version-deletion.md)
- [RESTORE-14: a replica was not kept after a pause, or after a restore below cluster version 3](RESTORE-14-replica-not-kept.md)
- [RESTORE-15: a restored log reused the indexes of the lost one](RESTORE-15-reused-log-indexes.md)
- [RESTORE-16: the documented recovery forfeited the writes on returning disks](RESTORE-16-forfeited-disks.md)
- [RESTORE-17: `returned recover` left large objects, and everything after 100,000 deletions](RESTORE-17-large-objects-and-deletions.md)
- [RESTORE-18: what a damaged backup lacked answered 404](RESTORE-18-damage-answers-404.md)
- [RESTORE-19: the backup after a damage report still needed the damaged file](RESTORE-19-damage-range.md)
- [RESTORE-20: a backup after `key-service recover` omitted photos, or failed at once](RESTORE-20-backup-after-key-recovery.md)
- [RESTORE-21: a restore of a 0.3.0 backup filled the blob disks](RESTORE-21-old-backup-fills-disks.md)
- [RESTORE-22: frequent manual backups turned pruning off](RESTORE-22-manual-backups.md)
- [RESTORE-23: a prune that waited for a verification blocked a restore](RESTORE-23-waiting-prune.md)
- [RESTORE-24: `partition recover` was slow for many partitions](RESTORE-24-slow-partition-recover.md)
- [RESTORE-25: the recovery of a lost repository failed beside a separate key archive](RESTORE-25-separate-archive.md)
- [RESTORE-26: a write after a restore dropped the returned versions of its object](RESTORE-26-returned-versions.md)
- [RESTORE-27: a restore fixed its start only after it had read the backup](RESTORE-27-late-start.md)
- [RESTORE-28: listing held versions or damage freed chunks that a missing replica needed](RESTORE-28-reclaimed-chunks.md)
- [RESTORE-29: `returned recover` exited with 0 although a retired store had not been exported](RESTORE-29-unexported-store.md)
- [RESTORE-30: `returned recover` skipped the deletions whose tombstones were purged](RESTORE-30-purged-deletions.md)
- [RESTORE-31: an error document with status 200 made a restore serve empty users](RESTORE-31-error-page-as-damage.md)
- [RESTORE-32: one unreadable file stopped every backup, or kept a restore from ending](RESTORE-32-unreadable-file.md)
- [RESTORE-33: a deposed leader's late manifest could name pruned files](RESTORE-33-late-manifest.md)
- [RESTORE-34: a prune deleted the last intact backup](RESTORE-34-prune-of-last-intact-backup.md)
- [RESTORE-35: `restore --range` brings back a deleted version](RESTORE-35-range-revives-version.md)
- [RESTORE-36: `key-service recover` forgot the damaged backup files](RESTORE-36-forgotten-damage.md)
- [RESTORE-37: after `key-service recover`, replicas from before a restore replaced the current ones](RESTORE-37-earlier-incarnation-after-key-recovery.md)
- [RESTORE-38: a node that was dead during `key-service recover` could not be removed](RESTORE-38-dead-node-unknown-after-key-recovery.md)
- [RESTORE-39: a restore skipped objects that a wrong default rule had expired](RESTORE-39-unswept-expiry.md)
- [RESTORE-40: a split with a reused partition ID deleted its child on all replicas](RESTORE-40-reused-partition-id.md)
- [RESTORE-41: `migrate --sync` after a restore superseded the app's returned write](RESTORE-41-migration-before-returned-recover.md)
- [RESTORE-42: a restore brings back objects that an unswept default rule had expired](RESTORE-42-backup-before-sweep.md)
- [RESTORE-43: the end of a migration counts as a change of settings in `returned recover`](RESTORE-43-migration-state-in-settings.md)
- [RESTORE-44: a user who was held, released and erased blocked every recovery](RESTORE-44-erased-formerly-held-user.md)
- [RESTORE-45: `returned recover` merged only the later of two incarnations](RESTORE-45-cached-task-result.md)
- [RESTORE-46: `restore --all` undid the requests of its first seconds](RESTORE-46-start-after-assessment.md)
- [RESTORE-47: a second `returned recover` deleted a version that the first had brought back](RESTORE-47-recovered-version-deleted.md)
- [RESTORE-48: a late returned replica undid a deletion that `recover` had seen](RESTORE-48-late-replica-undoes-deletion.md)
- [RESTORE-49: a recovered older write hid a newer one](RESTORE-49-recovered-write-hides-newer.md)
- [RESTORE-50: after `partition recover` during an unfinished restore, `returned recover` dropped newer writes](RESTORE-50-recovery-during-restore-hides-write.md)
- [RESTORE-51: aborting a restored upload destroyed the photo that a lost replica had completed](RESTORE-51-abort-frees-completed-photo.md)
- [RESTORE-52: `returned recover` reopened a migration](RESTORE-52-recover-reopens-migration.md)
- [RESTORE-53: an abandoned recovery won a second `key-service recover`](RESTORE-53-abandoned-recovery-wins.md)
- [RESTORE-54: an adopted group reissued a replica ID of an abandoned recovery](RESTORE-54-adoption-reissues-replica-id.md)
- [RESTORE-55: a repeated `partition recover` exited with 0 while its partitions got 503](RESTORE-55-repeated-recover-exits-early.md)
- [RESTORE-56: `restore --range` dropped a version of a 0.4.0 backup](RESTORE-56-range-drops-unlabeled-version.md)
- [RESTORE-57: an uncommitted deletion in a deposed leader blocked the recovery of the object](RESTORE-57-uncommitted-deletion-blocks-recovery.md)
- [RESTORE-58: a second `returned recover` ended the migration of an unwritten user](RESTORE-58-second-recover-ends-migration.md)
- [RESTORE-59: a restore undid requests that followed its start by up to 30 s](RESTORE-59-start-precedes-the-job.md)
- [RESTORE-65: a restore undoes writes that precede its late start](RESTORE-65-writes-before-a-late-start.md)
- [RESTORE-66: a restore or a merge can split a batch](RESTORE-66-restore-splits-batch.md)
- [RESTORE-67: restore points lacked photos after a move of the repository](RESTORE-67-moved-repository.md)
- [RESTORE-68: restore points stopped for 10 minutes after bulk deletions or a failed backup](RESTORE-68-bulk-deletions.md)
- [RESTORE-69: one hung disk or mount stopped the restore points of partitions that had failed over](RESTORE-69-hung-node.md)
- [RESTORE-70: restore points omitted a photo long after its outage](RESTORE-70-omitted-photo.md)
- [RESTORE-71: a rollback changed what its undo point could not bring back](RESTORE-71-irreversible-rollback.md)
- [RESTORE-72: a copy of the repository that was mounted for a while left unrestorable restore points and backups](RESTORE-72-mounted-copy.md)
- [RESTORE-73 and K33: a damaged delta stayed in use](RESTORE-73-damaged-delta.md)
- [RESTORE-74: an unauthenticated restore point was restored](RESTORE-74-unauthenticated-restore-point.md)
- [RESTORE-75: a partial backup split a batch](RESTORE-75-partial-backup-splits-batch.md)
- [RESTORE-76: `latest` preferred a partial backup to a restore point with newer data](RESTORE-76-latest-prefers-partial-backup.md)
- [RESTORE-77: a prune by age deleted the only copy of an object](RESTORE-77-prune-deletes-only-copy.md)
- [RESTORE-78: the backup after a controller failover omitted a photo that restore points had](RESTORE-78-backup-after-failover.md)
- [RESTORE-79: a rollback skipped objects that were due](RESTORE-79-rollback-skips-due-objects.md)
- [RESTORE-80: `If-Modified-Since` got 304 after a rollback](RESTORE-80-stale-if-modified-since.md)
- [RESTORE-81: a split froze the recovery point of its idle half](RESTORE-81-split-of-deferred-user.md)
- [RESTORE-82: an interrupted rollback printed no undo ID, and a resumed one undercounted](RESTORE-82-undo-id-and-counts.md)
- [RESTORE-83: a second restore dropped the last write](RESTORE-83-second-restore-drops-last-write.md)
- [RESTORE-84: a forced discard through the API let `recover` undo a deletion](RESTORE-84-forced-discard-through-the-api.md)
- [RESTORE-85: a restore under a new hold revived the versions of a released one](RESTORE-85-restore-revives-released-versions.md)
- [RESTORE-86: tagging photos stopped the restore points](RESTORE-86-serial-catalog-reads.md)
- [RESTORE-87: with many backups, restore points never resumed and `restore latest` timed out](RESTORE-87-many-backups.md)
- [RESTORE-88: a repository that restore points had filled could not be pruned](RESTORE-88-full-repository.md)
- [RESTORE-89: uploads to a slow repository were abandoned and repeated](RESTORE-89-slow-uploads.md)
- [RESTORE-90: an upgraded cluster left the writes of returned replicas](RESTORE-90-unrelated-logs-compared.md)
- [RESTORE-91: a restore copied each renamed photo although its chunks had survived](RESTORE-91-restore-copies-renamed-photos.md)
- [RESTORE-92: a second `partition recover` stopped the restore points for 10 minutes](RESTORE-92-second-recovery.md)
- [RESTORE-93: the backup after `partition recover` dropped the intact copy of a damaged record](RESTORE-93-damaged-record-in-new-lineage.md)
- [RESTORE-94: a rollback left a damaged record unreadable](RESTORE-94-rollback-leaves-damaged-record.md)
- [RESTORE-95: no restore repaired a version that a hold keeps](RESTORE-95-damaged-retained-record.md)
- [RESTORE-100: a prune deleted a video that the newest restore point needed](RESTORE-100-prune-deletes-blob-of-rebase.md)
- [RESTORE-101: with a long period of restore points, `latest` chose a partial backup](RESTORE-101-latest-with-a-long-period.md)
- [RESTORE-102: one rolled-back replica undid a finished restore](RESTORE-102-rollback-undoes-a-restore.md)
- [RESTORE-103: a rollup dropped the only intact copy of a record](RESTORE-103-rollup-drops-intact-copy.md)
- [STATUS-1: `status` and `safe-to-stop` counted a replica that was cut off from its peers](STATUS-1-isolated-replica.md)
- [STATUS-2: `safe-to-stop` counted an unreachable blob node, a hung blob disk and a stopping gateway](STATUS-2-unverified-disks-and-gateways.md)
- [STATUS-3: one stopped key node silenced the alert for a stolen erase key](STATUS-3-erasure-rate-alert.md)
- [STATUS-4: `witness publish` reported a fork of an intact log](STATUS-4-false-fork.md)
- [STATUS-5: a hold or cancellation from before the closure explained an account](STATUS-5-earlier-statement.md)
- [STATUS-6: a usage error left the earlier HTML report](STATUS-6-stale-html-report.md)
- [STATUS-7: commands exited with 0 although their output was lost](STATUS-7-failed-output.md)
- [STATUS-8: `safe-to-stop` counted a drained node as upload space](STATUS-8-drained-node-as-upload-space.md)
- [STATUS-9: a retried `erasure cancel --access-key` said that nothing was cancelled](STATUS-9-retried-cancellation.md)
- [STATUS-10: `partition recover` reported partitions as recovered that had no majority](STATUS-10-recovery-without-majority.md)
- [STATUS-11: `safe-to-stop` ignored volumes just after `key-service recover`](STATUS-11-volumes-without-members.md)
- [STATUS-12: a command said that a forgotten restore continued](STATUS-12-forgotten-job.md)
- [STATUS-13: a gateway with a wrong clock stayed ready](STATUS-13-ready-with-wrong-clock.md)
- [STATUS-15: a late schedule explained a missing account](STATUS-15-covered-time.md)
- [STATUS-18: `status` said `critical` after a controller handover](STATUS-18-critical-after-handover.md)
- [STATUS-19 and K47: a removed storage node stayed ready, and `status` listed the wrong key nodes](STATUS-19-removed-and-replaced-nodes.md)
- [STATUS-20: a saved response with a receipt was called invalid](STATUS-20-saved-receipt-response.md)
- [STATUS-21: `top` blamed the wrong user, and `trace --user` omitted API requests](STATUS-21-trace-names-wrong-user.md)
- [STATUS-22: small mismatches between the manual, the messages and the product](STATUS-22-misleading-text.md)
- [STATUS-23: runbooks 12 and 16 could not be followed as written](STATUS-23-runbooks-12-and-16.md)
- [STATUS-24: the verdict stayed critical after a damaged record was restored](STATUS-24-critical-after-repair.md)
- [K1: one rolled-back key node could stop the key service](K1-rolled-back-controller-replica.md)
- [K2: a diverged replica that stayed away for 16 terms was overwritten](K2-diverged-replica-after-many-terms.md)
- [K4: a node exited if a full disk refused a write of Pebble's manifest](K4-exit-at-failed-manifest-write.md)
- [K8: large copies failed at a gateway that was far from the storage nodes](K8-large-copy-at-a-distant-gateway.md)
- [K9: a snapshot on which commits waited was written as repair I/O](K9-urgent-snapshot-as-repair.md)
- [K18: a drill accepted a copy of the repository from before the first mirrors](K18-drill-before-first-mirrors.md)
- [K20, K21 and K11: three recorded cases of recoveries and replacements](K20-K21-K11-review.md)
- [K22: a recovery changed the last receipts, and lost the last access keys and tokens](K22-last-receipts-and-credentials.md)
- [K23: killed key nodes exhausted the objects of an emulated TPM](K23-leaked-tpm-objects.md)
- [K29: the feed of changed users at a large scale](K29-changed-users-at-scale.md)
- [K31: a large user's first quota held up the partition](K31-usage-counter-in-apply.md)
- [K32: one user's unreadable objects stopped every run of `migrate`](K32-one-user-stops-migration.md)
- [K34: the continuous backup was off by default in some clusters, and needed a first backup](K34-continuous-backup-by-default.md)
- [K35: restore points stopped with the key archive](K35-restore-points-wait-for-the-key-archive.md)
- [K36: new writes expired by a default rule that a lost rule had replaced](K36-default-rule-after-a-restore.md)
- [K41: `damage list` misses damage that nothing has read](K41-unread-chunk-damage.md)
- [K42: three limits of the repository client](K42-repository-faults.md)
- [K44: overwritten chunks were not deleted for 15 minutes after a storage node had failed](K44-pin-of-stopped-leader.md)
- [K45: a rollback to a time in an idle period was refused after a controller failover](K45-idle-period-after-failover.md)
- [K48: gateways without keys stayed ready](K48-ready-without-keys.md)
- [K49: the verdict was healthy although one zone had a key majority](K49-healthy-with-key-majority-in-one-zone.md)
- [K50: a restore during an upgrade from 0.5.0 undid later writes](K50-restore-during-an-upgrade.md)
- [K51: a stop approval ended before its node had stopped](K51-stop-approval-ends-early.md)
- [K54: bases that restart, and work that grew with the number of erasures](K54-work-that-grows-with-the-cluster.md)
- [K56, K62 and K64: needless and late refusals](K56-K62-K64-admission.md)
- [K57 and K63: saturated processes, and refusals during an erasure wave](K57-K63-saturation.md)
- [K60 and K61: what single gray faults still cost](K60-K61-gray-faults.md)
- [K67: an overload of equal users had a p99 of 200 to 305 ms in one run of twelve](K67-wait-in-an-overload.md)
- [K68, K70: packet loss was detected late, and its verdict ended early](K68-handover-under-packet-loss.md)
- [K69: requests paid a slow node's round trip after it had handed over](K69-request-at-a-former-leader.md)
- [K72: a test process ran again after a crash of the race detector](K72-retry-after-detector-crash.md)
- [K77: some guards had no test that failed without them](K77-guards-without-a-test.md)
