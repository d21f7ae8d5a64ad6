groups:
  - name: shredstore
    rules:
      - alert: ShredstoreErasurePending
        expr: max(shredstore_key_oldest_pending_erasure_seconds) > 3 * 3600
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "An erasure has waited over 3 hours for its receipt, which is due in 24."
          runbook: "Run shredstore status, which names what blocks the oldest erasure. Restore that key majority, partition or backup repository. The request is durable and completes by itself."

      - alert: ShredstoreErasureRateUnusual
        expr: >
          max(shredstore_erasure_requests_total)
          - (max(shredstore_erasure_requests_total offset 1h) or min(min_over_time(shredstore_erasure_requests_total[1h])))
          > clamp_min(10 * (quantile(0.5, increase(shredstore_erasure_requests_total[7d] offset 1h)) or vector(0)) / (7 * 24), 1000)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Erasure was requested for {{ $value | humanize }} users in an hour, over ten times the usual rate."
          runbook: "Run shredstore events to see which access key asked. If that is a mistake, revoke the key and run shredstore erasure cancel --access-key KEY before the erasures are due."

      - alert: ShredstoreRootShareMarginLow
        expr: max(shredstore_key_root_share_margin) < 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "One more lost seal store would make all data unreadable."
          runbook: "Stop all maintenance on key nodes. Restart those that shredstore status shows down, and replace one whose seal store is gone (docs/operations/membership.md)."

      - alert: ShredstoreSealStoreUnhealthy
        expr: shredstore_seal_store_healthy == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot read its seal store back."
          runbook: "Do not restart the node: its keys may be only in memory. Restore the store's mount or TPM (docs/operations/seal-stores.md)."

      - alert: ShredstoreSealStoreRepaired
        expr: increase(shredstore_seal_store_repairs_total[1h]) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The seal store of {{ $labels.instance }} was damaged or deleted, and has been rewritten."
          runbook: "Find what changed the store, and check its device (docs/operations/seal-stores.md)."

      - alert: ShredstoreKeyNodeAwaitsConfirmation
        expr: max(shredstore_key_nodes_awaiting_confirmation) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A key node has started without its seal store."
          runbook: "Mount the store and restart the node. If the store is lost for good, run shredstore node confirm NAME."

      - alert: ShredstoreSealStoreUnconfirmed
        expr: max(shredstore_key_unconfirmed_seal_stores) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A key node was replaced automatically, and its seal store is not confirmed."
          runbook: "Check the node's mounts, then run shredstore node confirm NAME."

      - alert: ShredstoreSealStoreAbandoned
        expr: max(shredstore_key_abandoned_seal_stores) > 0
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "The seal store of a former key node is not known to be destroyed."
          runbook: "Destroy it, then run shredstore node confirm --destroyed NAME."

      - alert: ShredstoreKeyServiceUnavailable
        expr: absent(shredstore_key_root_open == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No key leader holds the root, so gateways answer 503 once their leases end."
          runbook: "Bring a majority of key nodes back; their logs say what they wait for. Never clear a seal store. If their data directories are lost, follow docs/operations/disaster-recovery.md."

      - alert: ShredstoreKeyArchiveLagging
        expr: max(shredstore_key_archive_lag_seconds) > 300
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The key archive is behind, which delays receipts and backups."
          runbook: "Check that the key leader can write to the backup repository. Its log has the error: usually a mount, credentials or free space."

      - alert: ShredstoreKeyArchiveUnrecoverable
        expr: max(shredstore_key_archive_recoverable) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The key archive has a gap or the current seal stores do not open it, so losing the key nodes' data directories could lose all data."
          runbook: "Run shredstore status, which shows the archive's error. The leader closes a gap by writing a new base. Check that the real repository is mounted on the key leader, and that a majority of key nodes is up. A cluster without a repository has no archive."

      - alert: ShredstoreKeyArchiveMirrorMissing
        expr: max(shredstore_key_archive_missing_mirrors) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A mirror of the key archive is unreachable or behind. Without two of them, a repository outage stops sign-ups."
          runbook: "Run shredstore status, which names the storage node and its error. Start it, free space in its data directory, or add a storage node."

      - alert: ShredstoreTPMWear
        expr: rate(shredstore_seal_store_writes_total[1d]) * 365 * 86400 + shredstore_seal_store_writes_total > 100000
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At the current rate, {{ $labels.instance }} passes 100,000 seal store writes within a year."
          runbook: "Compare the count with the TPM's rated endurance and replace the key node in time. Remove any --round-interval below 1h. File seal stores do not wear out; drop this rule for them."

      - alert: ShredstorePartitionsUnavailable
        expr: max(shredstore_partitions_unavailable) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have no majority, so their users get 503."
          runbook: "Restart the storage nodes that shredstore status shows down. If their disks are lost for good, restore a backup (docs/operations/disaster-recovery.md)."

      - alert: ShredstorePartitionsUnderReplicated
        expr: max(shredstore_partitions_under_replicated) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions have fewer than three healthy replicas."
          runbook: "If shredstore_partitions_moving is above 0, repair is running. Otherwise it has no target: restart the failed node or add one with free space."

      - alert: ShredstoreVolumesUnavailable
        expr: max(shredstore_volumes_unavailable) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volumes have no majority, so some large objects may be unreadable."
          runbook: "Bring back the nodes and disks that shredstore status shows down. Do not wipe or remove any of them (docs/operations/disaster-recovery.md)."

      - alert: ShredstoreVolumesLost
        expr: max(shredstore_volumes_lost + shredstore_volumes_incomplete) > max(shredstore_volumes_lost offset 1d + shredstore_volumes_incomplete offset 1d or vector(0))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Volumes lost a majority of their disks within the last day, so large objects may be missing."
          runbook: "Put back any of the old disks that still works: its chunks are merged by themselves. Otherwise restore the affected objects from a backup (docs/operations/disaster-recovery.md)."

      - alert: ShredstoreVolumesUnderReplicated
        expr: max(shredstore_volumes_under_replicated) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes have fewer than three current replicas."
          runbook: "If shredstore_volumes_moving is above 0, repair is running. Otherwise it has no target, or shredstore status shows chunks that are damaged on every replica (docs/operations/membership.md)."

      - alert: ShredstoreBlobDiskDown
        expr: shredstore_blob_disk_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Blob directory {{ $labels.directory }} of {{ $labels.instance }} is out of service."
          runbook: "shredstore status gives the reason. Its volumes are copied elsewhere by themselves. Mount the disk again, or an empty one in its place; the node needs no restart."

      - alert: ShredstoreBlobSpaceLow
        expr: sum(shredstore_blob_disk_available_bytes) / sum(shredstore_blob_disk_available_bytes + shredstore_blob_disk_used_bytes) < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The blob disks have less than 15% of their space left."
          runbook: "Add disks or nodes to every zone. Full disks refuse large objects, and leave repair no room."

      - alert: ShredstoreRecordsDamaged
        expr: shredstore_storage_damaged_records > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged records that no reachable replica can repair."
          runbook: "Start any storage node that is down, which may hold intact copies. Otherwise run shredstore damage list, restore those users from a backup (docs/operations/troubleshooting.md), and check the node's disk."

      - alert: ShredstoreDiskSpaceLow
        expr: shredstore_cluster_node_disk_free_bytes / shredstore_cluster_node_disk_bytes < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} has less than 15% of its disk free."
          runbook: "Add storage nodes or grow the filesystem. Never delete files in a data directory."

      - alert: ShredstoreBackupOld
        expr: max(shredstore_backup_age_seconds) > 36 * 3600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The newest complete backup is over 36 hours old."
          runbook: "Run shredstore backup create, which reports the failing partition or repository error."

      - alert: ShredstoreSweepsSuspended
        expr: max(shredstore_partitions_with_missing_replicas) > 0 or max(shredstore_returned_replicas) > 0
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: "Since a restore or recovery, partitions keep tombstones and unreferenced chunks for their lost or returned replicas."
          runbook: "Bring back the lost disks that still exist, run shredstore partition returned recover, and then shredstore partition returned discard --missing."

      - alert: ShredstoreBackupFailed
        expr: max by (operation) (shredstore_backup_job_failed) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The last backup {{ $labels.operation }} job failed."
          runbook: "Run shredstore backup {{ $labels.operation }} (verify with --rolling), which reports the failing partition, file or repository error."

      - alert: ShredstoreBackupDamaged
        expr: max(shredstore_backup_damaged) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A file that backups depend on is damaged or missing, or the repository cannot be read."
          runbook: "Run shredstore status, which names the file, and check the repository's storage. The next backup replaces the file; shredstore backup create starts one now."

      - alert: ShredstoreRecoveryPointOld
        expr: max(shredstore_backup_recovery_point_age_seconds) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The loss of a partition would lose the writes of the last {{ $value | humanizeDuration }}."
          runbook: "Run shredstore status, which says why the last restore point is behind."

      - alert: ShredstoreBackupOmitsObjects
        expr: max(shredstore_backup_omitted_objects) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The last backup left out {{ $value }} objects, of which no replica has an intact copy."
          runbook: "Run shredstore damage list. Restore those users from an earlier backup before it expires."

      - alert: ShredstoreFormerRepositoryUnpruned
        expr: max(shredstore_backup_unpruned_repositories) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A former repository holds backups beyond the retention, or cannot be listed."
          runbook: "Run shredstore status, which names it. Delete its backups, or keep them and run shredstore policy --forget-repository."

      - alert: ShredstoreServerErrorRateHigh
        expr: >
          sum by (instance) (rate(shredstore_s3_request_duration_seconds_count{status=~"5..", status!="501"}[5m]))
          / sum by (instance) (rate(shredstore_s3_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Gateway {{ $labels.instance }} answers {{ $value | humanizePercentage }} of its requests with a 5xx status."
          runbook: "503 means overload, a partition without a majority or an expired key lease: run shredstore status. For 500, the gateway's log has the error."

      - alert: ShredstoreLatencyHigh
        expr: >
          sum(rate(shredstore_s3_request_duration_seconds_bucket{operation=~"GetObject|PutObject", le="0.25"}[5m]))
          / sum(rate(shredstore_s3_request_duration_seconds_bucket{operation=~"GetObject|PutObject", le="+Inf"}[5m])) < 0.99
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the reads and writes take at most 250 ms."
          runbook: "Run shredstore trace --summary for the slow stage, and shredstore top for a busy user (docs/operations/troubleshooting.md). An upload's time includes its transfer, so lower the 0.99 if over 1% are large."

      - alert: ShredstoreKeyMajorityInOneDomain
        expr: shredstore_key_majority_in_one_domain > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "The loss of one {{ $labels.domain }} would leave no majority of the seal stores, and lose all data and backups."
          runbook: "shredstore status names it. Replace key nodes there with ones elsewhere, using serve --replaces."

      - alert: ShredstorePartitionMajorityInOneDomain
        expr: shredstore_partitions_with_majority_in_one_domain > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions have a majority of their replicas in one {{ $labels.domain }}."
          runbook: "shredstore status names it. Add or restart storage nodes so that three zones and hosts have space; the replicas then move by themselves."

      - alert: ShredstoreVolumeMajorityInOneDomain
        expr: shredstore_volumes_with_majority_in_one_domain > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes have a majority of their replicas in one {{ $labels.domain }}, whose loss can lose large objects."
          runbook: "shredstore status names it. Give three zones and hosts blob disks with space; the replicas then move by themselves."

      - alert: ShredstoreNodeDown
        expr: shredstore_cluster_node_up == 0 unless on (node) shredstore_cluster_node_in_maintenance == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} has not contacted the controller."
          runbook: "Restart it, or run shredstore node remove if it is gone for good."

      - alert: ShredstoreZoneDown
        expr: avg by (zone) (shredstore_cluster_node_up{zone!=""} unless on (node) shredstore_cluster_node_in_maintenance == 1) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node of zone {{ $labels.zone }} has contacted the controller, so one more failure can stop requests."
          runbook: "Stop all maintenance in the other zones, and check the zone's power and network. If it will return soon, shredstore node maintenance --zone ZONE --for DURATION avoids a rebuild."

      - alert: ShredstoreNodeSlow
        expr: shredstore_cluster_node_slow == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} is slow or half connected, so others serve its requests."
          runbook: "shredstore status gives the reason. Check its CPU quota, its disk and its network."

      - alert: ShredstoreCertificateExpiring
        expr: shredstore_certificate_expiry_timestamp_seconds - time() < 20 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its node certificate."
          runbook: "Its log has the error. Check that it reaches the key nodes and has not been removed."

      - alert: ShredstoreS3CertificateExpiring
        expr: (shredstore_s3_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The S3 certificate of {{ $labels.instance }} expires within 14 days."
          runbook: "Replace the files of --tls-cert and --tls-key. The gateway loads them without a restart."
