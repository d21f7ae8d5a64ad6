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

      - alert: ShredstoreRootShareMarginLow
        expr: max(shredstore_key_root_share_margin) < 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "One more lost seal store would make all data unreadable."
          runbook: "Stop all maintenance on key nodes. Restart those that shredstore status shows down, and replace one whose seal store is gone (docs/key-service.md)."

      - alert: ShredstoreKeyServiceUnavailable
        expr: absent(shredstore_key_root_open == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No key leader holds the root, so gateways answer 503 once their leases end."
          runbook: "Bring a majority of key nodes back; their logs say what they wait for. Never clear a seal store. If their data directories are lost, follow docs/disaster-recovery.md."

      - alert: ShredstoreKeyArchiveLagging
        expr: max(shredstore_key_archive_lag_seconds) > 300
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The key archive is behind, which delays receipts and backups."
          runbook: "Check that the key leader can write to the backup repository. Its log has the error: usually a mount, credentials or free space."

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
          runbook: "Restart the storage nodes that shredstore status shows down. If their disks are lost for good, restore a backup (docs/backups.md)."

      - alert: ShredstorePartitionsUnderReplicated
        expr: max(shredstore_partitions_under_replicated) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions have fewer than three healthy replicas."
          runbook: "If shredstore_partitions_moving is above 0, repair is running. Otherwise it has no target: restart the failed node or add one with free space."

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

      - alert: ShredstoreNodeDown
        expr: shredstore_cluster_node_up == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} has not contacted the controller."
          runbook: "Restart it, or run shredstore node remove if it is gone for good."

      - alert: ShredstoreCertificateExpiring
        expr: shredstore_certificate_expiry_timestamp_seconds - time() < 20 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its node certificate."
          runbook: "Its log has the error. Check that it reaches the key nodes and has not been removed."
