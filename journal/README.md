# Design journal

Each entry records one decision: the problem, the options with their numbers, and the failures. Figures are those of the time; [docs](../docs) describes the current product.

## Erasure and the key service

- [Key tree layout](key-tree.md)
- [Rotation per erasure or in batches, and the fan-out](rotation-batching.md)
- [The cost and rate of removals](removal-cost.md)
- [Bounding the backlog of erasures](erasure-backlog.md)
- [Seal rounds: rejected shortcuts, and rules that the first protocol lacked](seal-rounds.md)
- [Model-checking seal rounds and replacement](seal-round-model.md)
- [Seal store layout](seal-store-layout.md)
- [Wrong mounts and vanishing seal stores](seal-store-mounts.md)
- [One driver for the node and the simulation](one-driver.md)
- [When a key node may use its disk](key-node-admission.md)
- [When the key archive may be relied on](key-archive-health.md)
- [The key database: creations and cold lookups](key-database.md)
- [Key lookups during a wave and a failover](key-lookups.md)
- [Epochs and lookups on the key leader's uplink](leader-uplink.md)
- [Wiping keys from memory](key-wiping.md)
- [Schedules, holds and the event log](scheduled-erasure.md)
- [Review of the key and consensus path](key-path-review.md)

## Evidence and credentials

- [Receipt format and export](receipt-format.md)
- [Outside witnesses](witnesses.md)
- [ID lists](id-lists.md)
- [Revocable node credentials](node-credentials.md)

## Storage

- [Values in log segments or in Pebble](value-storage.md)
- [Reclaiming overwritten values](reclamation.md)
- [Disk bandwidth for chunks and the log](direct-io.md)
- [Volumes: replicas that merge by union](volumes.md)
- [Manifests, uploads and the deletion queue](manifests.md)
- [Photo chunks through the Raft leader or directly to the replicas](chunk-writes.md)
- [Splitting partitions](splits.md)
- [Placement: copysets, scoped maps and polling](placement.md)
- [Recovering from a surviving replica](survivor-recovery.md)
- [Rejoining after an old, empty or corrupt disk](storage-rejoin.md)
- [Measuring a disk's health](disk-health.md)
- [Mounts that change under a running node](wrong-mounts.md)
- [Data backups: chains per partition](backups.md)
- [Backups: one file per blob, and record layers by user](backup-format-2.md)
- [Review of the data path after the speed work](data-path-review.md)

## Replication

- [Batched frames against gRPC](transport.md)
- [Batching in the replication layer](replication-batching.md)
- [Restarts, snapshots and the log's tail](raft-recovery.md)
- [Failure detection without timers for each group](failure-detection.md)
- [Slow machines](slow-nodes.md)
- [Restarting 1,000 nodes at once](mass-restart.md)

## Gateway

- [The HTTP front end: fasthttp against net/http](http-front-end.md)
- [What real S3 clients need](s3-protocol.md)
- [Objects, versions and expiry as records](object-records.md)
- [Expiring current objects, and counting usage](lifecycle-expiration.md)
- [Sorted listings over hashed names](listings.md)
- [The gateway's key cache](key-cache.md)
- [Zeroing plaintext in the gateway](plaintext-wiping.md)
- [Admission control in the gateway](admission-control.md)
- [Splitting one bucket into users](migration.md)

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
- [An erasure wave at 40 million users](large-run.md)

## Checks

- [Fault tests](fault-tests.md)
- [Independent check of the promises](independent-check.md)
