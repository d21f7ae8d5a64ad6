#!/bin/bash
# Promise: if the key data directories are lost, a majority of the seal stores and the repository recover the key service (docs/disaster-recovery.md).
# Trigger: the repository is unmounted while an erasure waits for 13 hours; the key nodes restart with their clocks that far ahead.
# The key data directories are then lost, and the repository returns.
# Expected: `key-service recover` succeeds, and the live user is readable. CONTROL=1 lets 11 hours pass.
. "$(dirname "$0")/case.sh"
start_cluster
wait_until 180 create_user_with_note marek && wait_until 180 create_user_with_note halina && wait_until 180 run_backup || fail_setup "create the users and a backup"
unmount_repository; sleep 3
CLI_TIMEOUT=10 run_cli erase halina --yes # Without the archive it is in force, but not acknowledged.
[ "$(get_erasure_state halina)" = pending ] || fail_setup "request the erasure"
stop_nodes TERM "${!PROCESS_IDS[@]}"
[ -n "${CONTROL:-}" ] && set_cluster_clock '+11 hours' || set_cluster_clock '+13 hours'
start_key_nodes; start_storage_nodes; start_gateway 1
wait_until 180 can_read_note marek || fail_setup "the cluster does not serve after the restart"
wait_until 180 has_receipt halina
echo "the erasure is $(get_erasure_state halina)"
stop_key_nodes KILL
mount_repository
recover_key_directories || report_fault "expected a recovery with all seal stores and the repository; recover says: $(tail -n 1 recover.log)"
start_key_nodes
wait_until 60 is_key_service_serving && wait_until 60 can_read_note marek && report_pass "the key service was recovered"
fail_setup "the recovered cluster does not serve"
