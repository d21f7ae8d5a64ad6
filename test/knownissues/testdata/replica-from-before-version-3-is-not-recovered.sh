#!/bin/bash
# Promise (docs/backups.md, Returned replicas; CHANGELOG.md, 0.4.0): a replica that returns after a restore is kept, and
# `partition returned recover` brings back the writes that only it holds.
# Trigger: during an upgrade from 0.3.0, with only the gateway left, the storage nodes start on empty mount points and a backup
# is restored. The upgrade then finishes, and only one of the three original disks returns. PREVIOUS_BINARY is a binary of release 0.3.0.
# Expected: the acknowledged object is readable in the end. CONTROL=1 finishes the upgrade before the backup.
. "$(dirname "$0")/case.sh"
[ -x "${PREVIOUS_BINARY:-}" ] || fail_setup "set PREVIOUS_BINARY to a binary of release 0.3.0"
start_storage_node() { start_node "storage-$1" storage $((BASE_PORT + 10 + $1)) --data-dir "$WORK_DIRECTORY/${2:-data}/storage-$1"; }
has_returned_replica() { run_cli partition returned list | grep -q storage-1; }
finish_upgrade() {
  stop_nodes TERM gateway-1 && start_gateway 1
  wait_until 180 is_at_version_4 || fail_setup "the cluster version does not rise"
  sleep 3
}
restore_backup() { run_cli backup restore "$backup_id" --all --lost-only --yes && wait_until 20 is_cluster_ready; }

PARTITION_COUNT=1 BINARY=$PREVIOUS_BINARY start_cluster
for name in key-{1,2,3} storage-{1,2,3}; do
  wait_until 180 run_cli node safe-to-stop "$name" || fail_setup "$name is not safe to stop"
  stop_nodes TERM "$name"
  "start_${name%-*}_node" "${name#*-}"
done
wait_until 180 run_cli node safe-to-stop storage-1 || fail_setup "storage-3 has not caught up"
[ -z "${CONTROL:-}" ] || finish_upgrade
create_bucket halina
wait_until 180 send_request PUT halina/older -f --data-binary older || fail_setup "write the older object"
create_backup
wait_until 180 send_request PUT halina/newer -f --data-binary "written after the backup" || fail_setup "write the newer object"
sleep 2
stop_nodes KILL storage-{1,2,3} 2>/dev/null
for index in 1 2 3; do start_storage_node "$index" empty-mounts; done
sleep 6
wait_until 180 restore_backup || fail_setup "restore the lost partitions"
finish_upgrade
wait_until 180 is_cluster_ready || fail_setup "the restored cluster is not ready"

stop_nodes TERM storage-1
start_storage_node 1 # The original disk.
wait_until 180 has_returned_replica || fail_setup "storage-1 has no returned replica"
wait_until 180 is_cluster_ready || fail_setup "the cluster is not ready with the original disk"
run_cli partition returned recover --yes >recover.out 2>&1
wait_until 180 is_answered halina/newer || fail_setup "GET halina/newer gets no answer"
[ "$(cat response)" = "written after the backup" ] && report_pass "the newer object is readable"
report_fault "expected the newer object; recover says: $(tail -n 1 recover.out)"
