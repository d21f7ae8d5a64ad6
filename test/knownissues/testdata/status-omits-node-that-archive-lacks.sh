#!/bin/bash
# Promise (docs/membership.md): `status` shows a storage node that has not run since `key-service recover` as down.
# Trigger: the key data directories and storage-3 of a cluster of release 0.4.0 (VERSION3_BINARY) are lost before the upgrade.
# Expected: `status` lists storage-3. CONTROL=1 uses BINARY throughout.
. "$(dirname "$0")/case.sh"
[ -x "${VERSION3_BINARY:-}" ] || fail_setup "set VERSION3_BINARY to a binary of release 0.4.0"
current_binary=$BINARY
[ -n "${CONTROL:-}" ] || BINARY=$VERSION3_BINARY
is_partition_available() { run_cli status >status.out && grep -q '^Partitions.* 0 unavailable' status.out; }

PARTITION_COUNT=1 start_cluster_with_blob_disks
wait_until 180 run_cli node safe-to-stop storage-3 || fail_setup "the replicas have not caught up"
wait_until 180 is_archive_current || fail_setup "the key archive lags"
stop_nodes KILL "${!PROCESS_IDS[@]}"
BINARY=$current_binary
recover_key_directories || fail_setup "recover: $(cat recover.log)"
start_key_nodes; start_gateway 1; start_storage_node 1; start_storage_node 2
wait_until 180 is_partition_available || fail_setup "the partition is unavailable"
grep -q '^storage-3 ' status.out && report_pass "status lists storage-3"
report_fault "expected storage-3 in status, but it lists only $(grep -o '^storage-[0-9]' status.out | xargs)"
