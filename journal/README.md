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

## Backups and restores

- [Data backups: chains per partition](backups.md)
- [Backups: one file per blob, and record layers by user](backup-format-2.md)
- [Lost, unavailable and absent data in backups](partial-backups.md)
- [Restoring lost partitions](restores.md)
- [Adopting surviving chunks](adoption.md)
- [Looking up one object in the write buffer](object-lookups.md)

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

## Checks and releases

- [Fault tests](fault-tests.md)
- [Testing all features against one model](model-test.md)
- [Independent check of the promises](independent-check.md)
- [Dropping release 0.2.0 from mixed clusters](old-releases.md)
