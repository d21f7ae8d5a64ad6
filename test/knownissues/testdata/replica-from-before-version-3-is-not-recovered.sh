#!/bin/bash
# Promise (docs/backups.md, Returned replicas; CHANGELOG.md, 0.4.0): a replica that returns after a restore is kept, and
# `partition returned recover` brings back the writes that only it holds.
# Trigger: during an upgrade from 0.3.0, with only the gateway left, the storage nodes start on empty mount points and a backup
# is restored. The upgrade then finishes, and an original disk returns. PREVIOUS_BINARY is a binary of release 0.3.0.
# Expected: the acknowledged object is readable in the end, or the restore is refused until the upgrade has finished.
PREVIOUS_BINARY=$(realpath "${PREVIOUS_BINARY:-${BINARY:-}-0a99d59}")
. "$(dirname "$0")/case.sh"
[ -x "$PREVIOUS_BINARY" ] || fail_setup "set PREVIOUS_BINARY to a binary of release 0.3.0"
start_storage_node() { start_node "storage-$1" storage $((BASE_PORT + 10 + $1)) --data-dir "$WORK_DIRECTORY/${2:-data}/storage-$1"; }
is_at_version_3() { run_cli status | grep -q ', version [34],'; }
finish_upgrade() {
  stop_nodes TERM gateway-1 && start_gateway 1
  wait_until 60 is_at_version_3 || fail_setup "the cluster version does not rise"
  sleep 3
}
restore_backup() { wait_until "$1" run_cli backup restore "$backup_id" --all --lost-only --yes; }

BINARY=$PREVIOUS_BINARY start_cluster
for name in key-{1,2,3} storage-{1,2,3}; do
  wait_until 60 run_cli node safe-to-stop "$name" || fail_setup "$name is not safe to stop"
  stop_nodes TERM "$name"
  "start_${name%-*}_node" "${name#*-}"
done
wait_until 60 run_cli node safe-to-stop storage-1 || fail_setup "storage-3 has not caught up"
[ -z "${CONTROL:-}" ] || finish_upgrade
create_user_with_note halina || fail_setup "create the user"
backup_id=$(run_cli backup create --json | query_json 'd["id"]') || fail_setup "create the backup"
send_request PUT halina/newer -f --data-binary "written after the backup" || fail_setup "write the newer object"
sleep 2
stop_nodes KILL storage-{1,2,3} 2>/dev/null
for index in 1 2 3; do start_storage_node "$index" empty-mounts; done
sleep 6
restore_backup 20
restore_status=$?
finish_upgrade
((restore_status == 0)) || restore_backup 40 || fail_setup "restore the lost partitions"
wait_until 60 is_cluster_ready || fail_setup "the restored cluster is not ready"

stop_nodes TERM storage-1
start_storage_node 1 # The original disk.
sleep 10
wait_until 60 is_cluster_ready || fail_setup "the cluster is not ready with the original disk"
returned_list=$(run_cli partition returned list)
run_cli partition returned recover --yes
[ "$(send_request GET halina/newer)" = "written after the backup" ] && report_pass "the newer object is readable"
report_fault "expected a returned replica; got '$returned_list', and GET halina/newer gets $(get_http_status GET halina/newer)"
