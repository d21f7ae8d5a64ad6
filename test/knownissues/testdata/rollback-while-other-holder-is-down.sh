#!/bin/bash
# Promise (docs/promises.md): an acknowledged write survives the loss of a minority of replicas.
# Trigger: storage-1 and storage-2 acknowledge a write while storage-3 is paused. Both are killed, and storage-2
# restarts on a copy of its data directory from just before the write. storage-1 returns later.
# Expected: the note is readable once all three nodes run. CONTROL=1 leaves the disk of storage-2 unchanged.
. "$(dirname "$0")/case.sh"
start_cluster_with_blob_disks
create_bucket marek
for attempt in 1 2 3; do
  wait_until 20 send_request PUT marek/note -f --data-binary old || fail_setup "write the old content"
  sleep 1
  kill -STOP "${PROCESS_IDS[storage-3]}"
  sleep 8
  wait_until 20 send_request PUT marek/other -f --data-binary text || fail_setup "write without storage-3"
  sleep 3
  rm -rf copy; cp -a --sparse=always data/storage-2 copy
  send_request PUT marek/note -f --data-binary new || fail_setup "write the new content"
  stop_nodes KILL storage-2 storage-1 2>/dev/null
  [ -n "${CONTROL:-}" ] || { rm -rf data/storage-2; mv copy data/storage-2; }
  start_storage_node 2
  kill -CONT "${PROCESS_IDS[storage-3]}"
  wait_until 40 send_request GET marek/other -f -m 3
  start_storage_node 1
  wait_until 90 is_cluster_ready && wait_until 60 send_request GET marek/note -f || fail_setup "the cluster is not ready"
  [ "$(send_request GET marek/note)" != old ] || report_fault "expected the acknowledged content, got the old one in attempt $attempt"
done
report_pass "the acknowledged write survived 3 attempts"
